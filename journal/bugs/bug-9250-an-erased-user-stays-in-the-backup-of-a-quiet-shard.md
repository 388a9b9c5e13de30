# Bug 9250: an erased user stays in the backup of a quiet shard

**Who found it.** An independent test of the operator's tools.

**How it showed.** A user was written and erased while the shard's new copy fell due, and nobody wrote to that shard again. The mail outlasted seven retention periods.

**The cause.** A new copy was begun only if `later_bytes` was above zero. Entries that are saved during a sweep count towards the base, so that base was never replaced.

**The fix.** Each index says in which bases' lifetimes a change has been saved. A base without that record counts as changed, which also cleans the backups of earlier releases. See [the design](../storage/the-backups-garbage-is-found-from-what-is-stored.md).

**The test** is `what_is_overwritten_while_a_copy_is_taken_expires_in_a_quiet_shard`. It also asserts that an idle shard is not copied again.

**The cost.** Each idle shard of an existing backup is copied once more. An index grows by about 20 bytes.
