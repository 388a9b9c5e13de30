# Bug 4604: a lone node refuses some snapshot reads of several groups

**Found by** the review of closed times.

**How it showed.** A node lost its majority just after a write, and refused a snapshot lookup of that group and another.

**The cause.** It cannot tell whether the other group lacks a part of the same transaction. It answers for groups whose versions it has seen closed, which takes up to 15 s, and forgets that at a restart.

**The fix.** **This bug is open for queries without an ancestor,** and for groups that have just shared a transaction. From version 14, a head records its last shared commit, and [a lookup stands by that](../transactions/the-replies-of-one-read.md#a-lone-node).

**The test.** `a_lone_node_answers_a_snapshot_lookup_of_groups_that_were_just_written`. `known_issue_4604_*` covers the query, and is expected to fail.

**The cost.** None.
