# Bug 4232: a large and wide commit outside a transaction pays for ever

**Found by** an independent test of the fix of bug 3801.

**How it showed.** Once its project had spent its burst beside a neighbour, a commit of 8 MB in 20 groups with a deadline of 5 s was refused ten times of ten. Through a gateway, 16 groups failed too.

**The cause.** By reading, such a commit pays for its bytes, and then for each group, which waits for that debt. A gateway's parts each pay by themselves, and each retry pays for the first ones again.

**The fix.** **This bug is open,** and no fix has been tried. A node could pay for the first 500 groups with the bytes. A gateway needs one payment for all parts, as for bug 3124.

**The test.** None.

**The cost.** None.
