# Bug 333: clocks that were fast close the counter of ids

2027-01-02

## How it showed

After three clocks had been a year ahead, `AllocateIds` failed for every project.

## The cause

The counter lies in a hidden group, which was closed like any other.

## The fix

See [bug 125](bug-125-clocks-that-were-fast-close-groups.md).

## The test

`wrong_clocks_in_most_regions_close_no_group_and_forget_no_outcome` takes a new block of ids at each step.

## What it cost

Nothing more.
