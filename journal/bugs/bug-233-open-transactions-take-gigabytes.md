# Bug 233: wide queries make open transactions take gigabytes

## How it showed

Queries of 28 MiB in all, in 65 open transactions, took 4.1 GiB of a node, where 256 MiB are allowed.

## The cause

The table of transactions counted what they had read by its encoded size, and held it decoded. A condition takes sixteen times as much in
that form. A key that was looked up takes several times as much too.

## The fix

Queries are held encoded, and are decoded only if a replica has to check them. The table counts `ReadSet::memory`, which adds the nodes of
the tree of keys. A transaction's own limit of 4 MiB is still on the encoded size.

## The test

`a_query_of_many_conditions_holds_what_is_counted` and `lookups_hold_what_is_counted`, which ask the allocator.

## The cost

A worker's open transactions can have looked up fewer keys together: about 150,000 for every 32 MiB.
