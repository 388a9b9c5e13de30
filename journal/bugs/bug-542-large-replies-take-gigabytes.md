# Bug 542: large replies take gigabytes

**How it showed.** Two thousand lookups of 3 MB, whose replies were not read, grew a node to 2 GiB. It still had 1.2 GiB when all were answered or refused, although only 180 MB of replies were left.

**What caused it.** A reply was made by one of the pools' threads, and freed later by a worker. mimalloc keeps such memory for the thread that took it, and looks at it only once in a hundred large allocations. So each of those threads came to keep over 100 MiB.
A reply from the worker that has its transaction was also counted by nobody until its connection's task ran.

**How it was fixed.** A large reply is copied as soon as it is counted, and the threads have the allocator take back what has been freed before each expensive step. A reply from another worker counts in the class `reply`.

The allocator now does that for every thread ([bug 840](bug-840-threads-keep-large-blocks-that-were-freed.md)). Without it, the test's node grows by 1,360 to 1,550 MiB. Replies from other nodes are [bug 547](bug-547-replies-from-other-nodes-wait-uncounted.md).

**Which test shows it.** `replies_that_wait_for_connections_that_get_no_time_are_counted`. The node grows by 490 to 741 MiB, and without the fix by 1,666.
The test's first limit of 740 MiB was wrong: it measures the whole process, and had left out the threads that read. With them it is 884.

**What the fix cost.** A reply of over 16 KiB is copied once more. We have not measured the time that this and the calls to the allocator take.
