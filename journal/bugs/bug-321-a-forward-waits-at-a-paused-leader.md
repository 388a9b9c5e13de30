# Bug 321: a forward waits at a paused leader

2027-01-02

## How it showed

A node forwarded a draft to a paused leader, and died. The client saved the final text elsewhere. The leader woke, and passed the draft on to its successor.

## The cause

A `Forward` carried a span of time, which began when the group handled it.

## The fix

It carries a moment on the leader's own clock ([bug 121](bug-121-a-failed-write-undoes-a-later-one.md)). A replica that hears of a new leader also drops what had been forwarded to it, and tells the senders, who send it again if they live.
So after a takeover such a write does not even use the rule's margin.

## The test

`late/a_forward_that_waited_at_a_paused_leader_is_dropped` fails without both changes, and `late/a_forward_does_not_outlive_its_leader` without the second.

## What it cost

A node that has missed a change of leader needs one more round trip for its first write to that group.
