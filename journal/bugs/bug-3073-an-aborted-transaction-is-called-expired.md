# Bug 3073: an aborted transaction is called expired

**Who found it.** [A review by applications](../testing/a-review-by-applications.md).

**How it showed.** One of a transaction's parallel reads was aborted, and the others were told that it had expired or lost its node. Their code, `ABORTED`, was right.

**The cause.** Nodes and gateways keep one status for all the ways in which a transaction ends before its commit.

**The fix.** The message names that reason too. It is now true, but still does not say which reason it was. The remedy is the same for all three. No test pins the words.

**The rest is open,** and no fix for it has been tried. `known_issue_3073_*` is expected to fail.
