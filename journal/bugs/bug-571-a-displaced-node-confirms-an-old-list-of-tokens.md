# Bug 571: a displaced node confirms an old list of tokens

**How it showed.** A copy of a node stood in for it, and stored a final revocation with two others. Those three were then lost, and the original was started beside the two nodes that had missed the revocation.
The original and one of those two took the revoked token for an admin's, for requests that need a confirmed list.

**The cause.** The original's freshness counter proves nothing against it, so it answers for its list until a peer tells its replicas of the copy ([bug 470](bug-470-an-early-recovery-hides-an-old-list-of-tokens.md)).
Questions about tokens race with that news. The original's answer to itself takes no time at all, and one confirmation lasts for five seconds.

**The fix.** Each answer about tokens names the shard's holders as that node knows them. An answer is not reliable if another one knows a later incarnation of its node. A copy recovers
with three of the four other regions, so one of any two other partners knows of it, and timing no longer matters. A node that has heard of its copy stops answering for its list in the same moment.

**The tests** are `a_displaced_node_makes_no_majority_with_two_that_missed_a_revocation` and `an_answer_does_not_count_if_another_knows_a_later_incarnation_of_its_node`.

**The cost.** Each answer has about 60 bytes more. A node that begins a recovery during a comparison may not count in that one.
