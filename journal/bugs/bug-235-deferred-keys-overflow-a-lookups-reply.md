# Bug 235: deferred keys overflow a lookup's reply

2027-01-02

## How it showed

A lookup of 1,000 long keys failed in the Python client with `RESOURCE_EXHAUSTED`, however often it was tried.

## The cause

The deferred keys were added after the reply had been filled to its limit.

## The fix

Room for all unanswered keys is set aside from the start, within one group and over several. A query's batch likewise leaves room for its last cursor, which can be long (413).

## The test

`a_reply_leaves_room_for_the_keys_that_it_defers` and `a_lookup_of_many_groups_leaves_room_for_the_keys_that_it_defers`.

## The cost

A lookup whose keys alone have over 4 MiB is refused.
