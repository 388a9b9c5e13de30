# Bug 3655: a transaction reads two versions of a group

**Who found it.** An independent test of what spans entity groups, at `729cc945`.

**How it showed.** A transaction over two groups read `__entity_group__` twice, and got two values. Two transactions that had read the same value both committed, although each raised it. The commits only sent messages.

**The cause.** A group's version rises with every commit that has mutations, and when delivered messages are removed. Both the log's check and the check outside it looked only at changed entities.

**The fix.** Such a read also claims the version itself (`Claim::Version`), and the transaction's home compares that with the version that a check reports. A transaction with that claim commits with a lock, even in one group, so the version cannot rise between the check and the decision. The read is never provisional.

A new rule for applying would have kept that commit at one round trip. But it needed a new format, and would have left the bug until a cluster is upgraded.

**The test.** `spanning::of_two_that_read_one_version_of_a_group_and_only_send_messages_one_commits`, and `global_queries::checks::a_message_that_raises_a_groups_version_aborts_whoever_has_read_that_version`.

**The cost.** A transaction that reads `__entity_group__` and writes commits in two steps, with a check between them. In a demo of three regions, that took 66 ms in place of 37 through a gateway, and 107 in place of 104 at a node (medians of five, on a busy machine). It is also aborted if a message of that group is delivered meanwhile. Transactions that read one group and write nothing are as before.
