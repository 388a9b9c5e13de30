# Bug 4111: a recursive delete does not ride out a restart

**Found by** an independent test of the operator's tools.

**How it showed.** It stopped with `ABORTED`, and left its group half deleted.

**The cause.** Its listing needed a state that the restart had lost.

**The fix.** That of bug 3611. **It is open** on a cluster of one node.

**The test.** None.

**The cost.** None.
