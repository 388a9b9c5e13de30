# Bug 100: a second commit is acknowledged and never written

## How it showed

A program committed a transaction, and then sent other mutations for the same group under the same id. It was told OK, with versions, and
nothing of them was stored.

## The cause

Any commit of a transaction that was no longer open counted as a copy of the first, and was given the first one's outcome.

## The fix

A transaction carries a fingerprint of its mutations into the log, and its outcome keeps it. A later commit with another fingerprint gets
`INVALID_ARGUMENT`. The fingerprint is taken of the normal forms, because Go's client orders an entity's properties differently in each
encoding. It lies in the group's own table of outcomes, so it outlasts the node that took the commit. If the first commit was refused, a
different one is given that refusal, and neither is written.

## The test

`only_the_same_mutations_are_a_copy_of_a_commit_however_they_are_encoded`, and `transactions_tell_the_truth_at_any_node`.

## The cost

Eight bytes in each transaction and in each outcome, and one more pass over the mutations. A commit that repeats only the first few
mutations used to get their results, and is now refused.
