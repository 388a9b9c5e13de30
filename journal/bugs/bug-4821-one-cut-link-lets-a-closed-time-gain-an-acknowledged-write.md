# Bug 4821: one cut link lets a closed time gain an acknowledged write

**Found by** an independent test of closed times. No release had it.

**How it showed.** With three regions, one cut link and clocks 0.9 s apart, a write was acknowledged below a time that a query without an ancestor had read.

**The cause.** The closer had the healthy leader barred. That had no majority without its own vote, and so insisted on each declined write, which is bug 4590 without any dark region.

**The fix.** That of bug 4820: the leader learns of the floor before it is barred.

**The test.** The script `a_cut_link_reopens_no_time_in_three_regions`.

**The cost.** That of bug 4820.
