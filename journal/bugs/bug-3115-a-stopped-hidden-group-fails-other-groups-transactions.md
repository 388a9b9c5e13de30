# Bug 3115: a stopped hidden group fails other groups' transactions

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** While one hidden group is stopped, some transactions of direct callers get `UNAVAILABLE`, whichever groups they use.

**The cause.** Each read-write transaction that a node begins first records which group decides it. Its id picks one of eight hidden groups of its project and node for that, and no other can stand in.

**What is left.** No fix has been tried yet. Gateways use their commit lists instead.

**The test** is `known_issue_3115_transactions_commit_while_a_hidden_group_is_stopped`, which is expected to fail.
