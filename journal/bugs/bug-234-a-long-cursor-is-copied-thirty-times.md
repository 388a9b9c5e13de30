# Bug 234: a long cursor is copied thirty times

2027-01-02

## How it showed

One query with two forged cursors of 5 MB took 375 MiB.

## The cause

A value in a cursor could have any length, and each scan of a plan holds a copy of both cursors.

## The fix

A cursor is refused if one of its values has over 16 KiB, which no indexed value has. Real positions can still have a megabyte, so a plan whose copies would take over 8 MiB scans the entities once instead.

## The test

`a_cursor_with_a_value_that_no_entity_can_have_is_refused` and `a_query_does_not_copy_long_cursors_for_each_of_its_cases`.

## The cost

A query with many cases and enormous cursors uses no index.
