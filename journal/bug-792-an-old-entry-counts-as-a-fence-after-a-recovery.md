# Bug 792: an old entry counts as a fence after a recovery

**How it showed.** An independent review of [bug 790](bug-790-leaders-that-take-turns-never-end-a-read.md) recorded every ballot that a replica followed, and looked for former leaders that it forgot on applying an entry older than their last ballot.
A script that was written from those cases broke the simulator's check in about one shaken run of twenty: a write that had failed applied long after a current read had missed it.

**The cause.** Region a led, then b, and then a again. Replica e saw only the first of these, and then recovered. Its peers gave it a's new ballot, and named b as a former leader. To e it seemed that a had replaced only itself,
so it took every entry since a's first ballot for a fence. It then applied an entry from before b's time, and forgot b. Its reads no longer fenced the vote that b alone had. The rule at fault is part of the fix of [bug 774](bug-774-a-late-write-leaves-a-cache-stale.md), and older than that of bug 790.

**The fix.** A replica that merges a peer's former leaders forgets since when the present leader has led (`merge_copy`). Only an entry of the latest ballot is then a fence.

**The test** is `an_old_entry_does_not_fence_a_leader_that_a_recovery_has_told_of`, which shakes that script with 200 seeds. It fails without the fix.

**The cost.** After a recovery, a read may need one more empty entry. No format or message has changed.

**What remains.** In 15,000 random runs, replicas forgot a leader too early 70 times before the fix, and 26 times with it. Nine of those came through the rule of bug 790, which was used 13,000 times. None of the runs broke a promise.
By reading, a replica saves its promise and the former leaders, but not the higher ballots that it has only heard of. After a restart, or at a peer that copies its state, a former leader can thus be later than the ballot that is taken for the leader's,
and an entry of that ballot counts against it. That cause has not been confirmed, and no script shows a late write from it. It is listed with what remains of bug 774.
