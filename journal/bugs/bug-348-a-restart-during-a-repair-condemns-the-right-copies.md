# Bug 348: a restart during a repair condemns the right copies

**How it showed.** A replica was outvoted, and restarted before its repair. All five replicas then stopped the group, although every copy was right.

**The cause.** The verdict was durable, and the copy was not. The replay made the copy right, and whoever agreed with an outvoted copy counted as outvoted too.

**The fix.** A verdict names the digest that it condemns, and speaks only of a copy that has it. And a replay that gets another result than the log records
([bug 340](bug-340-a-restart-erases-a-wrong-copy-before-it-is-saved.md)) replaces the verdict with `Unrepeatable`, which is evidence against nobody.
The copy then counts as installed at its last slot. It is no witness, and the log's digests of the first execution are no longer given out, so no history has wrong digests below right ones.

The digest alone was not enough. Shaken scripts put an older copy back under a verdict, let it catch up, and trimmed its log, after which nothing showed that it was another
copy. So a verdict also gives way to `Unrepeatable` if the copy is found to be behind its slot.

**The tests** are the scripts `divergence/a_restart_that_undoes_a_mistake_stops_only_that_copy` and `divergence/a_verdict_does_not_outlive_its_copy`, and the
store's `a_verdict_stays_only_with_the_copy_that_it_was_passed_on`. One random run in six now has a mistake that a replay does not repeat, and restarts after it.

**The cost.** A copy that has become right by a restart is replaced all the same. `Stop` has a new format.
