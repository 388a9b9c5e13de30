# Bug 211: a projection makes open transactions take gigabytes

## How it showed

Some 13,000 queries of 81 bytes in three transactions took 1.4 GiB of a node, where 256 MiB are allowed. Each was a projection that found
one entity 10,000 times.

## The cause

The list of a query's results kept the room of the repeats that had been removed from it, and only its encoded size was counted.

## The fix

A read set holds each query and its results encoded, in an allocation of exactly that size. See also [bug
233](bug-233-open-transactions-take-gigabytes.md).

## The test

`a_projection_that_finds_one_entity_many_times_holds_what_is_counted`, which asks the allocator.

## The cost

None that could be seen.
