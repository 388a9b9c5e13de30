# Bug 681: two executions wait for a load that hangs

**How it showed.** An independent review of the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) asked what its deletions had cost. Two replicas had executed a write alike, and the only other one in reach could not load the group.
The write timed out, and a snapshot read was refused. Both had been answered before that fix. No answer was wrong.

**The cause.** A replica whose load hangs used to abstain. That was deleted with the last resort, for which it had been made. But an abstention also lets two executions confirm a slot without a third copy.

**The fix.** It abstains again. That cannot bring [bug 630](bug-630-a-stop-goes-unheard-while-a-load-hangs.md) back, because no abstention takes the place of an execution any more.

**The test** is the script `confirm/a_replica_whose_load_hangs_abstains`.

**The cost.** As during a repair, two replicas that make the very same mistake at such a time are not caught.
