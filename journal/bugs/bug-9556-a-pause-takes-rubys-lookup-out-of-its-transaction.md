# Bug 9556: a pause takes Ruby's lookup out of its transaction

**Found by** an independent test of suspected bugs.

**How it showed.** The node was paused during the second request of a lookup of 7 MB. That was deferred for time, and the third request read the present.

**The cause.** The port's trial of the second request could fare otherwise than the real one.

**The fix.** Both now defer keys only if those do not fit, as for [bug 9552](bug-9552-a-small-lookup-is-deferred.md). A group is deferred only after it has been offered all the room that is left, so the order of the waves does not matter.

**The test** is that of bug 9552.

**The cost.** A full reply reads its first deferred group once more.
