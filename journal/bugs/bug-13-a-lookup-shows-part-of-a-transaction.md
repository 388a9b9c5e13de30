# Bug 13: a lookup shows part of a transaction

2027-01-02

## How it showed

Four entities of 900 kB, which every transaction wrote together, came back from one lookup in two editions.

## The cause

A reply deferred the keys beyond 2 MiB, and the client's next request for them read a later state.

## The fix

A group is answered whole, in up to 4 MiB, or the lookup is refused. Only a request that names a transaction gets part of a group (`Read::in_parts`), since its snapshot answers the rest.

A deferred key has no room for a snapshot. A node could remember the keys that it has deferred, but the next request may reach another node, which would take it for a new lookup.

## The test

`a_lookup_of_one_group_is_answered_whole_or_not_at_all` and `only_a_transaction_that_was_begun_earlier_gets_the_keys_of_one_group_in_parts`.

## The cost

A lookup that finds more than 4 MiB in one group, such as five entities of the largest size, used to work and now gets `INVALID_ARGUMENT`. It must be split, or run in a read-only transaction.
