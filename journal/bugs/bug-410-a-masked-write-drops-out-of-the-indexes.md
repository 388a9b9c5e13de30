# Bug 410: a masked write drops out of the indexes

2027-01-02

## How it showed

After `e.x` had been written with a mask, over an unindexed null in `e`, a query for `e.x` missed the entity. A transform did the same.

## The cause

The embedded entity that replaced the old value kept that value's exclusion from indexes.

## The fix

It inherits nothing. With a mask it is excluded if the given one is, and with a transform it is indexed.

## The test

`an_embedded_entity_that_replaces_an_unindexed_value_is_indexed`. The model in `encodings.rs` had copied the old rule, and now has the new one.

## The cost

None.
