# Bug 792: an old entry counts as a fence after a recovery

**How it showed.** An independent review of [bug 790](bug-790-leaders-that-take-turns-never-end-a-read.md) recorded every ballot that a replica followed, and looked for former leaders that it forgot on applying an entry older than their last ballot.
A script that was written from those cases broke the simulator's check in about one shaken run of twenty: a write that had failed applied long after a current read had missed it.

**The cause.** Region a led, then b, and then a again. Replica e saw only the first of these, and then recovered. Its peers gave it a's new ballot, and named b as a former leader. To e it seemed that a had replaced only itself,
so it took every entry since a's first ballot for a fence. It then applied an entry from before b's time, and forgot b. Its reads no longer fenced the vote that b alone had. The rule at fault is part of the fix of [bug 774](bug-774-a-late-write-leaves-a-cache-stale.md), and older than that of bug 790.

**The fix.** At first, a replica that merged a peer's former leaders forgot since when the present one had led. In 15,000 random runs, replicas then still forgot a leader too early 26 times, where it had been 70.
The second fix of bug 774 removed the list of former leaders. The head now holds the highest ballot in the log, and exactly the ballots below that are fenced.

**The test** is `an_old_entry_does_not_fence_a_leader_that_a_recovery_has_told_of`, which shakes that script with 200 seeds. It failed before the first fix.

**The cost.** None beyond that of bug 774.
