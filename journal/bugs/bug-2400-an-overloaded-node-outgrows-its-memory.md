# Bug 2400: an overloaded node outgrows its memory

**How it showed.** After the fix of bug 2301, overloaded nodes of 680 MiB still reached 633 within half a minute, and were growing.

**The cause.** About half of that was holes in the heaps of the pools' threads, which no limit counts.

**The fix.** [The cache shrinks as the process grows](../storage/the-cache-gives-way.md).

**The tests** are `the_cache_gives_way_as_the_process_grows` and `a_cache_that_is_made_smaller_lets_go_and_fills_again_when_it_grows`.
