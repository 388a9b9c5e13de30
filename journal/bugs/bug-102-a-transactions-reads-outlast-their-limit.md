# Bug 102: a transaction's reads outlast their limit

## How it showed

Eight parallel reads of one transaction in a dark region failed one after another, and the last took 36 s. The documents allow 4.5 s.

## The cause

Until a transaction has its snapshot, its reads take turns, and each began the router's 4.5 s only when its turn came. Later reads, and
reads that were passed to the transaction's home, had no limit but their deadline.

## The fix

`Datastore::execute` gives every read in a transaction 4.6 s in all, whatever it waits for, and then answers `UNAVAILABLE`.

## The test

`a_transactions_reads_do_not_fail_one_after_another`.

## The cost

An expensive read in a transaction can no longer use a longer deadline than one outside.
