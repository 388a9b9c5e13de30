# Bug 3100: ndb splits an IN into several reads

**Found by** an independent audit of the documents and the journal, at `729cc945`.

**How it showed.** One call of ndb's can show several states of a group, and so miss an entity that has always matched.

**The cause.** Its queries carry nothing that joins them, and each must be current.

**The fix.** **This bug is open.** [A review](../testing/bugs-that-may-have-no-fix.md) found no fix. A read-only transaction, or `server_op=True`, gives one state.

**The test.** `known_issue_3100_the_queries_into_which_ndb_splits_an_in_show_one_state` is expected to fail.

**The cost.** None.
