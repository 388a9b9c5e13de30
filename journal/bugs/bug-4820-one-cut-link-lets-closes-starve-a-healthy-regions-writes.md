# Bug 4820: one cut link lets closes starve a healthy region's writes

**Found by** an independent test of closed times. No release had it.

**How it showed.** With one link cut, and 30 to 80 closes a second at one end, the other end made 18 writes in place of 471, and four failed.

**The cause.** The closer had all others bar the region that it could not hear, at every close. The review had warned of that.

**The fix.** A replica that is asked to bar a region which it hears first tells that region of the floor. It sets the bar once the slots that it had heard of by the answer are applied, or after 0.8 s. The first fix made bug 4824.

**The test.** The script `a_cut_link_costs_no_write`.

**The cost.** Such a close takes about two more round trips.
