# Bug 518: corrected `founders` did not help a node that knew few places

**How it showed.** In a test of bug 517, a node had run for only a moment each time before it was killed. It went on refusing four peers in new places as a fork, although its `founders` listed them all.

**The cause.** The fix of bug 462 needs members of three regions to be found at their listed addresses, and counted only those whose old places the node had saved. Two such are enough to suspect a fork, and too few to end the suspicion.

**The fix.** A member whose old place was unknown counted too. The whole rule has since been removed, with its test, because it caused [bug 517](bug-517-a-node-whose-founders-name-a-fork-joins-it.md).
Such a node now stays out, as in [bug 462](bug-462-a-node-that-returns-after-its-clone-is-taken-for-a-fork.md).
