# Bug 6610: waiting commits take the memory of reads

No answer was wrong, and no release had this in so harmful a form.

**How it showed.** Nodes of eight workers that held commits back also refused plain lookups, with `call/bytes`.

**The cause.** Only the number of waiting commits was limited, to a third of a worker's places. A place is reckoned at 12 KiB, but a commit's call also holds its request twice, as it came and decoded. With commits of 12 KB, those that waited held all the memory. Since they may wait for 3.5 s, that lasted.

**The fix.** Their bytes are limited too, to a sixth of a project's memory for calls. So about a third is left for reads. The cost is that a burst of larger commits is refused sooner.
The limit counts a commit as it is logged, so bodies that compress well can still take more.

**The test** is `commits_that_wait_leave_memory_to_reads`.
