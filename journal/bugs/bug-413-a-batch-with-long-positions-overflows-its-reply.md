# Bug 413: a batch with long positions overflows its reply

2027-01-02

## How it showed

An independent review suspected it, and a test confirmed it: a query that sorts by sixty long keys gave a reply of over 4 MiB, which several clients refuse.

## The cause

A batch of up to 2 MiB took one more result, with its cursor, and then repeated that cursor as its end.

## The fix

A batch ends before a result that would not fit with its cursors.

## The test

`a_batch_with_long_positions_fits_in_a_reply`.

## The cost

None.
