# Bug 592: a snapshot read waits for a transfer

**How it showed.** In the simulator, a replica returned with a last slot that was not confirmed, and fetched a large state. Until that had arrived, it held each snapshot read of the group
for four seconds and then failed it. On a real node each would take a second longer, until the router asked another region.

**The cause.** Peers testify only to their heads, so nobody could confirm the old state. Current reads were sent elsewhere during a transfer, but reads that waited for a confirmation were not.

**The fix.** They are sent elsewhere too. It costs nothing.

**The test** is the script `confirm/a_snapshot_read_does_not_wait_for_a_transfer`.
