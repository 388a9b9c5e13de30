# Bug 4590: a closed time can gain a write when the majority changes

**Found by** the review of closed times, and the simulator.

**How it showed.** A leader votes for a write and goes dark, and a time is closed without it. It returns while two other regions are dark, and the write applies below that time. So two queries without an ancestor at one `read_time` can differ by a write that had failed, and so can two restores. It has been seen only in the simulator.

**The cause.** A campaign among those three regions cannot tell that write from one which the two dark regions have chosen and acknowledged. A read of one group prevents that with a fence. A read of a whole shard does not know which groups to fence.

**The fix.** **This bug is open.** A campaign leaves the write out whenever a majority lacks it, which covers the usual return. These were worked out, and not built:

| Option | Why not |
|---|---|
| The campaign waits for a fourth region | The group then takes no write and no current read with two regions dark. To be exact it must also wait when a leader and another region go dark together, which is the brief's own case |
| A majority records that it has applied all that it had heard of, and a campaign drops the votes below that | A close would then wait for every stale or stopped group of its shard. Each entry that is proposed again needs a round of its own first, or a chosen write can be dropped |
| Refuse such queries and backups while a region is barred | That stops both for as long as one region is dark |

**The test.** `known_issue_4590_a_closed_time_gains_no_write_when_the_majority_changes`.

**The cost.** None.
