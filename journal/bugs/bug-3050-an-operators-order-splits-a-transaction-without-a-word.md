# Bug 3050: an operator's order splits a transaction without a word

**This bug is open in part.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** One account of a transfer was restored to before it. The sum went from 100 to 200, and the command said nothing of the other account. By the documents, a salvage and a choice of a copy can split a transaction too, and lose queued messages.

**The cause.** Each of these takes back the writes of some groups, and does not look at what those had to do with others.

**The fix.** `quorate restore` reads the group's later log in the backup, and names the groups with which it has shared a transaction or a message, also without `--apply`.

**What is left.** It splits those all the same, as it is asked to. Of a transaction that another group has decided it names only that group, and it does not know what the backup lacks yet. A salvage, the choice of a copy and giving a group up name nothing: what they lose is the very record of that.

**An attempt that failed.** [A patch](bug-3050.patch) has `diverged give-up` and `diverged keep` name the partners in the group's log. In the test below, that log showed the partner while the group was sound, and had no slot left once it was lost.
That is no accident: a node makes a damaged group again from its logs for as long as they have it. A salvage is needed just because the lost slots are in no log. For a choice of a copy the patch was not tried. It would name recent partners, and miss older ones.

The partner cannot tell either. Its intent named the primary, and is gone once the transaction has ended. So today's data allow no whole fix. One would need a lasting row in each participant for each other one, as a queue has its mark, and a scan of all groups after the order.
That changes the rules for applying, grows with every pair of groups, and knows nothing of earlier transactions. It was not built.

**The tests.** `restoring_a_group_names_the_other_groups_of_the_transactions_that_it_splits`. `known_issue_3050_giving_a_group_up_names_the_other_group_of_a_transaction_that_it_splits` is expected to fail.

**The cost.** A restore to a `--time` reads its group twice, and up to ten other groups for their keys.
