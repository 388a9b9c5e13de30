# Bug 3050: an operator's order splits a transaction without a word

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** One account of a transfer was restored to before it. The sum went from 100 to 200, and the command said nothing of the other account. By the documents, a salvage and a choice of a copy can split a transaction too, and lose queued messages.

**The cause.** Each of these takes back the writes of some groups, and does not look at what those had to do with others.

**What is left.** No fix has been tried yet. The commands could name what was split or lost.

**The test** is `known_issue_3050_restoring_a_group_names_the_other_group_of_a_transaction_that_it_splits`, which is expected to fail. It covers restoring one group.
