# Bug 7083: stopped regions do not count as dark

**This bug is open, and has no test.** It costs only availability, and `b299f29f` behaves alike.

**Found by** [an independent reader](../testing/an-independent-reader.md) who followed the page on recovery.

**What happened.** Two regions were stopped with `SIGTERM`. A third node was shut down in order and rebooted, and then waited for three peers. With the two regions killed instead, it recovered in a second.

**The cause,** by reading `bid_farewell`. A replica leaves a token only beside a dark region, and a peer that has resigned is not dark. That keeps the stop of a whole cluster from leaving tokens, which would make nodes wait for each other at the next start ([460](../../docs/known-issues.md#stops-and-refusals)).

The reader's other case, 7084, is the same rule. A plain stop is announced only with one peer dark and one resigned, where the manual said "with only two peers in reach". That sentence is corrected.

**What might mend it.** A peer that resigned long ago could count as dark. That was not tried.
