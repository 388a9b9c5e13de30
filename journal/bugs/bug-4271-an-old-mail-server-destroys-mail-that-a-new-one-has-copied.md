# Bug 4271: an old mail server destroys mail that a new one has copied

**Found by** an independent test of the fixes to the mail server. No release had it.

**How it showed.** After a `COPY` at a new server, an `EXPUNGE` of the original at one of `729cc945` deleted the copy's bytes.

**The cause.** The old server trusts a count that the new one no longer raises.

**The fix.** A `COPY` of such mail deletes the count, so an old server fails and deletes nothing.

**The test.** `TestACopyLeavesNoFalseCount`.

**The cost.** One more mutation for each older message that is copied.
