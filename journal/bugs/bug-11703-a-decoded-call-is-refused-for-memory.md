# Bug 11703: a decoded call is refused for memory

**Found by** a run at the peak's load for each machine, in which 86 calls were refused for `call/bytes` on machines with 32 GiB. We take those for what [bug 7070](bug-7070-a-call-waits-for-memory-and-is-then-refused.md) had left, but the run kept nothing that proves it.

**The cause.** A stall fills a worker's memory for calls, and the calls that wait then take all that comes free. An admitted call that turned out to need more once it was decoded could not wait, and was refused.

**The fix.** Such a call drops its decoded request and its permit, and waits for all that it needs, before new calls. It is then decoded a second time. That costs nothing unless the memory is full.

**The test** is `so_do_commits_that_are_much_larger_once_they_are_decoded`.
