# Bug 3072: only its own gateway can tell how a transaction has ended

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A transaction was rolled back at its gateway. Another gateway answered the same `Rollback` with `UNKNOWN`, although all regions were up. By the documents, a gateway also refuses an intended equal commit as being in doubt, for two minutes after a crash.

**The cause.** A gateway records its commits in a list of its own, which saves a round trip and which nobody else can read. A commit without an id cannot be told from a library's copy of an earlier one.

**What is left.** Another gateway could tell only if every transaction first recorded its primary in a hidden group, as a node's does. That doubles a quick transaction's round trips and slots, and brings bug 3115 to gateways. It has not been built. The refusal of equal commits has no fix.

**The test** is `known_issue_3072_another_gateway_rolls_back_a_transaction_that_never_commits`, which is expected to fail. It covers the `Rollback`.
