# Bug 3092: a failed write applies after a query has missed it

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Only their leader had voted for some commits when their calls ended. Eight seconds later a query without an ancestor missed them, and they applied once the leader was back. By the documents, a read-write transaction's read can miss them too, and a failed write can undo one that was sent up to 5 s after its call ended.

**The cause.** Since [bug 774](bug-774-a-late-write-leaves-a-cache-stale.md) a current read of a group fences an absent leader. These two sorts of read do not.

**What is left.** No fix has been tried yet. They could fence it too.

**The test** is `known_issue_3092_a_failed_commit_that_a_query_without_an_ancestor_has_missed_never_applies`, which is expected to fail. It covers the query.
