# Bug 3059: a commit that is held up undoes a later write

**Found by** an independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A commit waits in a proxy until its client has given up and written again, and then applies.

**The cause.** A commit without an id has no time, and gRPC's deadline is relative. So it equals a new one.

**The fix.** **This bug is open.** [A review](../testing/bugs-that-may-have-no-fix.md) found no fix. A gateway on loopback leaves no place where a call can be held.

**The test.** `known_issue_3059_a_commit_that_a_proxy_has_held_undoes_no_later_write` is expected to fail.

**The cost.** None.
