# Bug 214: wide lookups of small entities take gigabytes

2027-01-02

## How it showed

Two thousand lookups, each of 230 groups of 15 kB, grew a node by 4 GiB.

## The cause

Only answers of over 16 KiB were counted, but a lookup keeps the answers of all its groups.

## The fix

What a lookup has gathered is counted in the class `reply`, in steps of 16 KiB. When there is no room, it sends what it has and defers the rest.
If that is less than a sixteenth of its groups it is refused instead, since it would run out of [replies](bug-131-a-large-lookup-silently-lacks-entities.md).

## The test

`the_small_answers_that_wide_lookups_gather_are_counted`.

## The cost

In a flood of wide lookups, some take more replies, and some get `UNAVAILABLE`.
