# Bug 3115: a stopped hidden group fails other groups' transactions

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** While one hidden group is stopped, some transactions of direct callers get `UNAVAILABLE`, whichever groups they use.

**The cause.** Each read-write transaction that a node begins first records which group decides it. Its id picks one of eight hidden groups of its project and node for that, and no other can stand in.

**The fix.** A node draws a new transaction's id again while that picks a hidden group which it has stopped itself, or which one of the worker's referrals has found stopped in the last ten minutes.

**What is left.** A transaction that had begun before, or that is the first to find the group stopped, gets `UNAVAILABLE`, and succeeds when it is run again.

**The tests.** `transactions_commit_while_a_hidden_group_is_stopped`.

**The cost.** One more hash and one short lock for each read-write transaction of a direct caller. That was not measured.
