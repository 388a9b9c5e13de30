# Bug 11700: a short stall fails the oldest calls

**Found by** reading the gateway's window, while looking for the cause of [bug 6600](bug-6600-starved-machines-fail-more-calls.md).

**How it showed.** A link that is nearly full stalls for half a second. Calls that had four seconds left then fail, although the link carries the whole load.

**The cause.** The newest waiting call always went first. The calls of the stall therefore got only the link's spare room, and ran out of time if that was little.

**The fix.** [The oldest goes first](../speed/calls-wait-for-a-nodes-credit.md) while all that wait would leave soon enough. A call keeps its place when it changes to another link.

**The test** is `a_short_stall_of_a_nearly_full_link_fails_no_call`.
