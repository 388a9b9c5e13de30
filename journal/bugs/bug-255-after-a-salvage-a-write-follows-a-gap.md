# Bug 255: after a salvage a write follows a gap

2027-01-02

## How it showed

A large message was acknowledged, and then a small write that referred to it. Only the second had reached the two disks that survived. After the salvage the group had the reference without the message.

## The cause

The new leader filled the slot of the lost entry with a no-op, and kept the vote in the next.

## The fix

The second entry names what came before it, and is not executed after a no-op in that place ([bug 133](bug-133-an-old-vote-undoes-a-later-write.md)). A salvage needs no special case.

## The test

`an_entry_is_not_executed_after_a_gap`.

## What it cost

A salvage now gives up all the writes after a lost one, although a surviving disk has their entries. They stay in the log until it is trimmed, and no command shows them.
