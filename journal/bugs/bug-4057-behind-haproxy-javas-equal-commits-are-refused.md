# Bug 4057: behind haproxy, Java's equal commits are refused

**Found by** an independent test of clients and proxies.

**How it showed.** With haproxy in HTTP mode, 16 of 20 equal commits with Java's header got `UNKNOWN`.

**The cause.** By reading, haproxy resets idle connections, and the gateway takes that for a lost answer.

**The fix.** **This bug is open.** A proxy that has passed the answer on, and one whose client has left without it, send the same reset. To take it for a receipt would let Java's copy apply (bug 1843), so no change was made.

**The test** is `known_issue_4057_javas_equal_commit_applies_after_a_proxy_has_reset_an_idle_connection`, which is expected to fail.
