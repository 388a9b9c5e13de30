# Bug 3050: an operator's order splits a transaction without a word

**This bug is open in part.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** One account of a transfer was restored to before it. The sum went from 100 to 200, and the command said nothing of the other account. By the documents, a salvage and a choice of a copy can split a transaction too, and lose queued messages.

**The cause.** Each of these takes back the writes of some groups, and does not look at what those had to do with others.

**The fix.** `quorate restore` reads the group's later log in the backup, and names the groups with which it has shared a transaction or a message, also without `--apply`.

**What is left.** It splits those all the same, as it is asked to. Of a transaction that another group has decided it names only that group, and it does not know what the backup lacks yet. A salvage, the choice of a copy and giving a group up name nothing: what they lose is the very record of that.

**The tests.** `restoring_a_group_names_the_other_groups_of_the_transactions_that_it_splits`. `known_issue_3050_giving_a_group_up_names_the_other_group_of_a_transaction_that_it_splits` is expected to fail.

**The cost.** A restore to a `--time` reads its group twice, and up to ten other groups for their keys.
