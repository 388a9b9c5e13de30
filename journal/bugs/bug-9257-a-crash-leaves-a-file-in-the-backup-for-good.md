# Bug 9257: a crash leaves a file in the backup for good

**Who found it.** An independent test of the operator's tools.

**How it showed.** A node was killed while it wrote to a backup's folder. The file `NAME#1` kept a user's mail ten retention periods after the erasure.

**The cause.** The library writes under such a name first, and neither lists nor deletes those files.

**The fix.** The search for expired files also deletes each unfinished one whose number the chain has reached. No rival can still give such a file its name. Waiting for the base to expire would not do: the first file of a first copy is written again without the user, and its base is then clean. See [the design](../storage/the-backups-garbage-is-found-from-what-is-stored.md).

**The test** is `what_a_crash_has_left_of_a_file_is_deleted_and_a_rivals_next_file_is_spared`.
