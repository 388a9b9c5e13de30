# Bug 4057: behind haproxy, Java's equal commits are refused

**Found by** an independent test of clients and proxies.

**How it showed.** With haproxy in HTTP mode, 16 of 20 equal commits with Java's header got `UNKNOWN`.

**The cause.** By reading, haproxy resets idle connections, and the gateway takes that for a lost answer.

**The fix.** **This bug is open,** and no fix has been tried.

**The test.** None.

**The cost.** None.
