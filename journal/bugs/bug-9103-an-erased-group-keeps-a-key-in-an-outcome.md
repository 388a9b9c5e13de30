# Bug 9103: an erased group keeps a key in an outcome

**Found by** an independent test of transactions.

**What happened.** A refusal had named a contact. After 200 earlier commits, that key outlasted two erasures.

**The cause.** Only a commit forgets outcomes, at most 32 at a time, and nobody writes an erased group.

**The fix.** An erasure enters its group in the due list, for 32 minutes later. A node then sends `Tidy` until no outcome is left. That step has always forgotten outcomes, so no format changes. A group that an earlier release has erased is in the list for 30 days after its erasure, and is tidied then.

**The test** is `an_erased_group_is_tidied_until_no_outcome_names_a_key`, with `an_erased_group_is_due_when_its_outcomes_may_be_forgotten`.

**The cost.** One more commit for each erased group, and one for every 32 of its outcomes.
