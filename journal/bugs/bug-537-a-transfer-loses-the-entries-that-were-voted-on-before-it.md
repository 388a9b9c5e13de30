# Bug 537: a transfer loses the entries that were voted on before it

**How it showed.** An entry that was voted on before a peer began to fetch a large state, and was applied afterwards, could be trimmed during the transfer. The peer then had to fetch the whole state again.

**What caused it.** The log was kept from its end at the first page, but an applied entry stays where its vote was logged.

**How it was fixed.** The log is kept from the group's first undecided vote.

**Which test shows it.** `the_log_keeps_an_entry_that_was_voted_on_before_a_transfer_and_is_applied_during_it`.

**What the fix cost.** Usually one more segment at most, within the limit that transfers had.
