# Bug 3452: an applied commit is told that it did nothing

**Who found it.** An independent test of the gateway.

**How it showed.** A gateway crashed after sending a commit, and came back with no node in reach. The library's copy was told "This call did nothing. Try again.", and the libraries show their program only the last error.

**The cause.** The gateway drew an id, which needs a node, before it looked whether the commit was a copy. Every step worded its failure as harmless, and later steps corrected the words.

**The fix.** A commit that can get no id, or that the list cannot take, is first looked up. Three more denials of this kind are gone:

- A gateway's port can refuse a commit unseen, for its memory or its age. Go, ndb and Java are then told that an earlier attempt may have been written.
- The commit of another gateway's transaction is in doubt if no node answers.
- `CreateIndex`, `DeleteIndex` and `ReserveIds` say so if a copy has reached a node.

`api/datastore/effect.rs` now holds whether a commit may have had an effect as one value, which only rises, and gives it its words and its code. Nodes still send their errors to gateways as text, since both releases must understand them. So one function there cuts a step's own account off its cause.

**The test** is `a_copy_is_not_told_that_it_did_nothing_when_no_node_is_in_reach`. `a_commit_that_may_have_had_an_effect_is_neither_denied_nor_sent_again` checks the words. The three further cases have no test of real processes.

**The cost.** None.
