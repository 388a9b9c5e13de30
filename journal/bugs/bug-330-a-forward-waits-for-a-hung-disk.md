# Bug 330: a forward waits for a hung disk

2027-01-02

## How it showed

As in bug 321, but the message arrived in time, and waited while the leader's disk hung on loading the group.

## The cause

Its time began only when the load had ended.

## The fix

The deadline is a moment, and is checked when the slot is assigned ([bug 121](bug-121-a-failed-write-undoes-a-later-one.md)). The queue of a loading group needed no change.

## The test

`late/a_forward_that_waited_for_a_disk_is_dropped`, which fails without the changes for bug 321.

## What it cost

Nothing more.
