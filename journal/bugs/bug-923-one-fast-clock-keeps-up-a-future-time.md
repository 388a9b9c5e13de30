# Bug 923: one fast clock keeps up a future time (open)

**How it showed.** An independent review of [bug 920](bug-920-stamps-stay-wrong-after-the-clocks-are-put-right.md) let three fast clocks confirm their time, and then put most of them right while regions were dark.
Stamps stayed ahead, although only a minority of the clocks was still wrong. That breaks promise G18, and the groups that are written meanwhile keep such times for good. No write is refused or lost.

**The cause.** If the clocks in reach disagree, a node keeps the time that was confirmed, agreed on or stored before, as long as fewer than three clocks in reach show an earlier one.

**Why it is open.** Take three regions that have agreed on a time while the others were dark. Two of their clocks then go back. Either those two were put right, or they have gone wrong, and the nodes see the same in both cases.
Following them would let two wrong clocks set the stamps back by any amount, which `a_confirmed_time_outlasts_the_right_clocks_that_confirmed_it` forbids. Refusing would let wrong clocks in a minority stop all writes.
Both would harm a cluster whose clocks were always mostly right, for the sake of one whose clocks were not.

**Its lasting harm has ended** with [the offset](../protocol/an-offset-for-versions.md): once the node follows the right clocks, those groups' next writes have true times, and their versions can be closed.

**The remedy.** Put every clock right. Stamps are right again as soon as a node hears three right clocks, its own included.

**The test** is `known_issue_923_one_fast_clock_does_not_keep_up_the_time_of_a_fast_majority`.

**A second look** tried a narrower rule on paper: follow a clock that jumps back to exactly what another has shown all along. But a wrong time server that reaches two regions one after the other looks just the same.
A gateway's clock would be a fourth witness, but clients are not trusted with the time.
