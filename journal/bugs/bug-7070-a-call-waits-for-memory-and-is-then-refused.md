# Bug 7070: a call waits for memory, and is then refused

**Found by** [an independent test](../testing/notices-strays-and-waiting-calls.md), just after calls had been made to wait for a worker's memory ([bug 6930](bug-6930-a-large-cluster-stays-collapsed.md)).

**How it showed.** A node with `max_request_mib = 1` got bursts of 300 commits, each to a group of its own.

| Each commit's value | Refused for `call/bytes`, before | After |
|---|---|---|
| 100 bytes | 0 | 0 |
| 4,000 bytes | 224 | 0 |
| Half of each | 58, all of them of the larger sort | 0 |
| 30,000 bytes | Not measured | 0 |

**The cause.** A call is admitted for its task and its encoded bytes. Once it is decoded, it asks for the size of its prepared request too, if that is over 2 KiB, and that request cannot wait. While a queue stands, the waiting calls take all memory that comes free, so none is left for it. Each refusal then admits the next call, which meets the same end. The wait thus helped only calls under 2 KiB.

**The fix.** A call of 2 to 128 KiB is admitted with room for its prepared request, which is taken to be its encoded size and 1 KiB. It asks only for what it needs beyond that.

| Option, neither of which was built | Why not |
|---|---|
| Wait again, with the size known | It either holds the decoded request uncounted, or decodes it twice, under overload |
| Let an admitted call take from the quarter that is kept for other projects | One project could then take all |

**The cost.** Such a call may be charged up to about 1 KiB more than before, beside its task's 12 KiB. One whose prepared request is smaller than its encoded one is charged that difference too.

**What is left.** A call whose prepared request is much larger than its encoded one, such as a commit of many tiny entities, is still refused while the memory is full. It has then had no effect.

**The test** is `commits_of_a_few_kilobytes_wait_for_memory_like_smaller_ones`, which fails without the fix.
