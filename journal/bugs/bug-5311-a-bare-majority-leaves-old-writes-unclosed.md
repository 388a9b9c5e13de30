# Bug 5311: a bare majority leaves old writes unclosed

**Found by** an independent test of the fix of bug 5201, which had caused it.

**How it showed.** Two of three regions went dark one after the other. The last refused snapshot reads of several groups that had been written 40 s before it lost its majority. Known issue 4604 covers 15 s.

**The cause.** A bare majority takes no census in the background, so no time is closed unless a read asks.

**The fix.** None, but [the partial fix of 4604](../transactions/the-replies-of-one-read.md#a-lone-node) spares lookups of groups that have shared no transaction meanwhile. The test now makes a query. Censuses in the background stop large writes on a narrow link (5201), which is worse, and waiting 1.5 s before them was not enough. Pacing them by the link's backlog was not tried.

**The test.** `known_issue_5311_a_bare_majority_keeps_recent_times_closed` is expected to fail.

**The cost.** None.
