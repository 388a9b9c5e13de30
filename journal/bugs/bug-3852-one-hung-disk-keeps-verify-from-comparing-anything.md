# Bug 3852: one hung disk keeps `verify` from comparing anything

**How it showed.** An independent test of the operator's tools made one node's reads hang. After two minutes the command gave no verdict, and blamed a healthy node.

**The cause.** A replica had 500 s for a question, which was longer than the operator's connection lasted.

**The fix.** A node whose disk has failed, or has not answered for 5 s, says so instead of surveying. If it cannot tell, it is left out after 100 s, and the command does not ask it again.

**It came back.** The second fix of bug 3857 replaced the limit of 100 s with a test of progress: the reading thread's running time, as the kernel counts it. But a thread can run while its read hangs, if a driver polls or tries again, and so did the fault of the independent test.
It showed only when the node had no write waiting for the disk, which would have told it of the hang. So that test failed in two runs of two on one day, and passed on the next.
Now a [check of the disk](../storage/a-check-reads-no-cache.md) says which read it is in, and one read that takes 25 s ends the survey. The running time still covers a thread that waits for anything else.

**The tests** are `verify_leaves_out_a_node_whose_disk_hangs` and `verify_leaves_out_an_idle_node_whose_reads_hang`.

**The cost.** None. The command still fails, since not everything was compared.
