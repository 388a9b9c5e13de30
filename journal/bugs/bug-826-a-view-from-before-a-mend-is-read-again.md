# Bug 826: a view from before a mend is read again

**How it showed.** An independent review of the fix of [bug 822](bug-822-snapshot-reads-go-backwards-after-a-group-is-mended.md) found it in the code. A client reads the first slot of a new group, whose second is not confirmed. The node loses its majority,
and its copy is damaged and mended. The protocol may then know no slot to be confirmed, and the worker still has its view of slot 0. The next snapshot read showed an empty group.
A view that the store had made while no slot was known to be confirmed could come back in the same way.

**The cause.** Only the store compared a view with `State::replaced`, and only when it made one.

**The fix.** The worker makes the same comparison for each view that it has kept (`View::may_go_back_to`).

**The test** is `views_from_before_a_mend_do_not_make_snapshot_reads_go_backwards`, in `worker/earlier.rs`. The case has not been run with real processes.

**The cost.** Such a read is refused, which is a part of known issue 505.
