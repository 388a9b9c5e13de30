# Bug 690: an outvoted copy keeps a right one from the end of the log

**How it showed.** The simulator's seed 73037932 failed with "no catch-up". One replica had executed a slot wrongly, and three had copied its state. All four were outvoted, and had trimmed their logs.
The fifth copy was right, but one slot behind. It never got that slot, although it had voted for the chosen entry, and so it could not repair the others. The group stayed stopped. No write was lost.

**The cause.** A damaged replica that cannot send a slot answers with the digest of its log, against which votes can be checked. An outvoted replica read its state instead, which was then withheld, so its answer was empty.
The fix of [bug 482](bug-482-a-condemned-copy-withholds-its-log.md) covered only a log that still had the entries.

**The fix.** An outvoted replica answers a fetch as a damaged one does: with entries, or else with the digest of its log. That digest covers the entries alone, so a wrong execution does not change it. This replaces the special case of bug 482.

**The tests.** The script `damage/a_condemned_replica_sends_the_digest_of_its_log`, and the seed, in `crates/sim/tests/seeds.rs`.
In the old schedule of `a_wrong_copy_that_is_furthest_on_holds_up_no_recovery`, four replicas took a wrong state in order to recover. They now repair it instead, which
`divergence/a_recovery_proves_its_votes_against_an_outvoted_copy` shows. The old script now loses the votes too, so that it still ends as it did.

**The cost.** A replica whose votes do not lead to that digest now counts the group as stranded, and so asks for it less often.
