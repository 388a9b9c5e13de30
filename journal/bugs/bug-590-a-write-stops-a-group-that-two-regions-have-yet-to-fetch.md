# Bug 590: a write stops a group that two regions have yet to fetch

**How it showed.** An independent review of the fix for [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md) found it in the simulator. Two regions returned from behind the
trimmed logs, and two others were lost. A write to a group that their backlog had not reached failed, and the group then gave no answers at all, although nothing was damaged.

**The cause.** The two stale replicas voted at once, and left their fetches to the backlog. So the third applied the write before they asked for its state, and they could only copy
the result. One execution confirms nothing, which is [bug 501](bug-501-a-group-waits-for-a-second-execution.md).

**The fix.** A stale replica that is one of a bare majority fetches at once when it is asked to vote, and votes when the first reply has come. It gets the state from before the write, and executes the write itself.
If four fetches bring nothing, it votes anyway.

**The test** is the script `confirm/stale_replicas_fetch_before_they_vote`.

**The cost.** With two regions away, the first write to a group that is stale in a third waits for that region's fetch before its vote. Its confirmation had to wait for that fetch anyway.
If two of the three need a state of many pages, the group answers again only once one of them has it.
