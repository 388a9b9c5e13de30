# Bug 9400: a test depends on the machine's uptime

**Found by** CI, which failed on a commit whose tests had passed some hours earlier on the same machine.

**What happened.** `a_full_ring_drops_young_transactions_and_keeps_what_copies_need` passed only between 268 and 34,360 s after a boot.

**The cause.** `ListFile::put` stores the uptime as a varint, whose length changes at those times. Longer records leave fewer in the ring, and the test counts them.

**The fix.** The test adds its records at a fixed time. Its workload and its bounds are the same. The list's tests were then run in time namespaces with uptimes from a minute to 400 days.

**The cost.** None.
