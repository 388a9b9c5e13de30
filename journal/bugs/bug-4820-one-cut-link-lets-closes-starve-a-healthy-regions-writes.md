# Bug 4820: one cut link lets closes starve a healthy region's writes

**Found by** an independent test of closed times. No release had it.

**How it showed.** With one link cut, and 30 to 80 closes a second at one end, the other end made 18 writes in place of 471, and four failed.

**The cause.** The closer had all others bar the region that it could not hear, at every close. The review had warned of that.

**The fix.** A replica whose own link is at fault leaves the close to a peer that trusts every healthy region. If there is none, as with three cut links, it still bars, but only after 1.1 s. Frequent closes can then still slow that region's writes.

**The test.** The script `a_cut_link_bars_nobody`.

**The cost.** Such a close is made in another region.
