# Bug 4596: closes in the background stop large writes on a narrow link

**Found by** the test `a_large_write_crosses_a_narrow_link_once`. No release had it.

**How it showed.** With two regions dark, and 1.5 Mbit/s to a third, writes of 500 kB ran out of time.

**The cause.** Every replica closes all its shards every five seconds. It asked again every 300 ms, which filled the link. After half a second it also barred the regions that were late, although no majority could do without them.

**The fix.** A peer that has yet to answer is not asked again for four seconds. A region that a majority needs is not barred while it can be heard, and one that seems well gets three seconds.

**The test.** That test, and the script `a_close_behind_a_slow_link_costs_no_write`.

**The cost.** A close waits up to three seconds for a region whose link to the closer alone is slow.
