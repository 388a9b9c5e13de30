# Bug 591: a snapshot read waits for ever for a load that hangs

**How it showed.** In the simulator, a snapshot read of a cold group got no answer from a replica whose loads hung. One of 20,000 random runs failed for it. On a real node the router asks another region after a second, but
each such read stays queued behind the load.

**The cause.** Since [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md), a read asks whether its state is confirmed, which loads the group. Clients of a late load are sent elsewhere,
but this question did not count as a client.

**The fix.** Every input that has a ticket counts. It costs nothing.

**The test** is the script `health/a_snapshot_read_does_not_wait_for_a_load_that_hangs`.
