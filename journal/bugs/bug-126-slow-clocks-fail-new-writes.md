# Bug 126: slow clocks fail new writes with `UNKNOWN`

2027-01-02

## How it showed

Three regions started with clocks that were 15 minutes slow. Every new write to a group in use was told that it was too old for its outcome to be known.

## The cause

The stamps followed the majority back, below what the group had forgotten.

## The fix

A transaction's age no longer depends on wall clocks ([bug 125](bug-125-clocks-that-were-fast-close-groups.md)).

## The test

The last step of `wrong_clocks_in_most_regions_close_no_group_and_forget_no_outcome` sets three clocks two days back.

## What it cost

Nothing more.
