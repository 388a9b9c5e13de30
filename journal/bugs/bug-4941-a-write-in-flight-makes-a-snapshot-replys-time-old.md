# Bug 4941: a write in flight makes a snapshot replys time old

**Found by** an independent recorder of clients' requests.

**How it showed.** On a healthy cluster, a snapshot reply's `read_time` was as old as its group's last write whenever another write was in flight. No answer was wrong.

**The cause.** A reply got its shard's closed time only if its group had applied every slot that it had heard of.

**The fix.** Slots whose entries are known to be above that time do not count. The simulator now judges the time of each snapshot read.
A replica that has heard of a slot and lacks its entry still names the group's version.

**The test** is `a_snapshot_replys_time_is_recent_beside_a_write_in_flight`.

**The cost.** A look at the slots in flight, which we have not measured.
