# Bug 150: cached queries take gigabytes

2027-01-02

## How it showed

Queries that repeated one condition many times left an idle node with gigabytes of memory.

## The cause

A cached listing kept its parsed query, and was weighed by an estimate. That left out the capacity which removing duplicates leaves behind, the kind, and an aggregation's names.

## The fix

It keeps the encoded query, whose size is exact. Parsed clauses also give their spare capacity back.

## The test

`a_cached_listing_holds_no_more_than_it_is_weighed_at`, which counts real allocations.

## The cost

A look into the cache encodes the query for each of the group's up to four listings. We have not measured that.
