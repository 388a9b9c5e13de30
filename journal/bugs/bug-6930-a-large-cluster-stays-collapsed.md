# Bug 6930: a large cluster stays collapsed

**One cause is mended, and has tests. The bug stays listed until the peak has run again.**

**Found by** [the peak on 250 machines](../speed/where-the-time-goes.md#the-fixed-workload-missed).

**What happened.** All 150 nodes had just been restarted, and got half of the peak for 20 s and then all of it. They carried the half. Within 30 s of the whole they were collapsed, and stayed so until the load was stopped 100 s later. The same nodes then did 226,000 writes a second when the load rose over two minutes.

**What one node showed,** over five seconds of the collapse:

| | |
|---|---|
| Replicas with a lease | None |
| Reads a second with a lease, and with a barrier | 7 and 10,576 |
| Takeovers, empty entries and proposals a second | 757, 243 and 297 |
| Calls a second that ran out of time, or were cancelled | 4,371 |
| Its workers | 36 to 42% busy |
| The one thread of the machine's tunnel | 93% busy |

**The cause that the rig reproduces.** Gateways took the queue that they had built together for a longer path, or for the node's lag, and so never sent less. Late pongs then ended the leases, and calls went abroad, where they filled the next machine.

**The fix** is to [believe the node that it is a queue](../network/a-queue-that-many-share.md), and to pass calls on only to regions with room. Making leases and health more patient, which was our first plan, gained nothing.

**The tests** are `when_every_machine_is_full_gateways_send_less_and_nothing_abroad`, `so_they_do_when_the_nodes_report_that_queue_as_their_lag`, `one_full_machine_does_not_tip_over_those_that_have_little_room`, `a_call_waits_for_memory_without_spinning_its_worker_and_the_gateways_are_told`, and those in `route/tests/crowded.rs`.

**Since then,** [pings give way to a queue](bug-9301-pings-keep-a-network-full.md), which has ended a collapse with the same signs on five machines. The large run has not been repeated, so this bug stays open.
