# Bug 4592: a close bars its own region

**Found by** the first runs of the users of closed times. No release had it.

**How it showed.** On a calm cluster, a commit whose step was proposed just before its own close took a campaign, and 380 ms in place of 220.

**The cause.** A close names the closer's own floor, and peers took that for a bar. It leaves at once, and so overtook the closer's proposals.

**The fix.** A peer's floor for its own region is never taken as a bar.

**The test.** The script `a_close_costs_its_own_region_no_write`.

**The cost.** None.
