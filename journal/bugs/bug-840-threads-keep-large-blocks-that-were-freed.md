# Bug 840: threads keep large blocks that others have freed

**How it showed.** The drill of promise L4 overwrites 4 MB 300 times, keeps a transaction open on each state, and allows a node 1,000 MiB. With the undo rows of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) one took 1,031.
The store counted only about 220 MiB of that. The other four nodes had no open transaction, and took 650 to 720 MiB.

**What caused it.** It is the cause of [bug 542](bug-542-large-replies-take-gigabytes.md), whose fix covered only the threads that make replies. mimalloc leaves a block that another thread has freed with the thread that took it, which looks at such blocks
once in a hundred allocations. The rows of an apply are one block, which a checkpoint's thread frees. Requests and entries change threads too. So several threads each kept dozens of dead blocks of megabytes, and undo rows doubled their size.

**How it was fixed.** The rule is now in the allocator, `crates/quorate/src/allocator.rs`, and so holds for every thread. A thread takes back what others have freed each time that it has asked for 2 MiB in blocks of over 16 KiB.
The hook of bug 542 is deleted. In the unchanged drill, the peak fell from 860 to 532 MiB in two runs on the same cores, and that of the other nodes to about 320.

RocksDB's own allocations do not pass through this rule. A worker that goes idle still keeps what is freed after its last large allocation, until it has made a hundred more.

**Which tests show it.** `replicas_do_not_keep_the_memory_of_large_commits`: the median node grows by 151 MiB, and without the fix by 370.
`large_blocks_that_other_threads_have_freed_are_used_again` finds 94 places without the fix, and allows 16.

**What the fix cost.** Each allocation makes one more comparison, and large blocks go back to the kernel sooner, so they may be faulted in again. We have not compared the time before and after. The allocator's four methods are `unsafe`, and only pass their calls on.
An independent review measured one taking back at 4 µs for a thread with 64 MiB of half-used pages, and at 62 µs with 1 GiB. The collector's own functions had about 0.2% of the CPU time of the process test, without the faults that follow.
With three copies of that test at once on three cores, the median node grew by 149 to 163 MiB in six runs, where 250 are allowed.
