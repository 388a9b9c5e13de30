# Bug 9054: a transaction across a rise stores another time than it reports

**Who found it.** An independent test of the core protocol. Clocks that were ten minutes fast were put right under load. Six of 145 transactions reported the true time, and stored one that was two hours ahead.

**The cause.** A transaction over several groups stamps its Locks, and later takes a second stamp for its version. That one waited for the rise. Its rows got the new version less the old offset, while the reply converted by the map's list.

**The fix.** The transaction aborts if its two stamps have different offsets, or if a participant has kept another node's Lock from before the rise.

A floor or an earlier write can still lift the version of a commit that was stamped before the rise, and took over 1.5 s to get its slot. Its node now remembers the offset of that stamp (`Dating`), and reports the time that was stored. That time is ahead, which is the rest of [bug 5943](bug-5943-a-node-that-has-missed-a-rise.md). An outcome does not have the offset, so the answer to a second copy of such a commit still goes by the list.

**The cost** is one `ABORTED` for each transaction that is under way at a correction.

**The test** is `a_commit_reports_the_time_that_it_has_stored_although_the_offset_rises` in the simulator, with the trap for the rule `OneOffsetForAllSteps`. Both see the harm when the rule is switched off.
