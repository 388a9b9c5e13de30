# Bug 4824: beside cut links a close that is passed on is made by nobody

**Found by** an independent test of closed times. No release had it.

**How it showed.** At the end of one cut link, every transaction with a query without an ancestor was aborted. With three cut links, no region closed any time.

**The cause.** The first fix of bug 4820 left a close to a peer that seemed to hear all regions. But a query's check cannot move, and each replica could take another for that peer.

**The fix.** No close is passed on. Peers relay it instead, as bug 4820 describes.

**The test.** The script `a_cut_link_costs_no_write`.

**The cost.** That of bug 4820.
