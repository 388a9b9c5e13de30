# Bug 9055: a lookup of two groups takes over from an absent leader

**Who found it.** An independent test of the core.

**How it showed.** A region that led 40 quiet groups went dark. Each was then looked up together with a group that had just been written, which took 40 takeovers and 40 empty entries. Reads of one group took none.

**The cause.** The second round of such a lookup reads at a closed time, and so does a commit that has only read the group. `end_doubt_of_time` knew only the fence of one group.

**The fix.** If the leader's region would be barred at once, the read closes its time in the whole shard, as a query does. One close serves every group, and every read of an earlier time. After 750 ms the read falls back on the group's fence. What ends a doubt is unchanged, so there is no new rule of safety.

The shard's fence for current reads would not do. It closes only the leader's last ceiling, and a leader that returns could still propose below the read's time.

**The test** is the script `times/a_read_at_a_time_closes_the_shard_of_a_dark_leader`.

**The cost.** A bar and a census take two rounds, as a campaign and an entry did. But the group keeps its absent leader, so each read at a new time pays them again, until a write takes the group over.
