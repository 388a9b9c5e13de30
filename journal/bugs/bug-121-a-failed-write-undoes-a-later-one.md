# Bug 121: a failed write returns and undoes a later one

2027-01-02

## How it showed

A client saved a draft in a region that had just gone dark, and the call failed. It saved the final text elsewhere, and read it back. When the
region returned, all five showed the draft. `bench mail` had once seen a message come back, and we had changed the workload.

## The cause

The dark node had passed the commit on to another region, and the bytes waited in the link. Every deadline between nodes was a span of time, which began
anew when the message was read. Bugs 133, 134, 321 and 330 are the same fault in four other queues.

## The fix

One rule covers all of them: **a write is executed only after writes that existed before its deadline.** It has two halves.

1. A deadline is a moment on the boot clock of whoever holds the write. Pongs and answers show the peer's clock, and the sender computes what that will show at
   the deadline at least, allowing for 5% of drift (`PeerClock`). The leader checks it in the step in which it assigns the slot. No queue before that needs to know of the rule.
2. The entry names all that its leader had before it, and is not executed after anything else ([bug 133](bug-133-an-old-vote-undoes-a-later-write.md)). So no queue after that needs to know either.

The deadline is the call's, but at most 4.5 s after the commit is sent. That bounds what a cancelled call or a lost node can leave behind.

| Other options | Why not |
|---|---|
| Refuse, when it is applied, a write whose stamp is much older than the group's version | Stamps come from wall clocks, which may differ by minutes or go back |
| Pass cancellations on | A node that has died sends none, and a link can deliver a call without what follows it |
| No margin at all | A leader cannot tell a dead sender from a live one without asking it, which would add a round trip to every forwarded write |

## The test

`a_commit_that_waited_in_a_dark_link_does_not_undo_a_later_write` uses real processes, and `a_write_that_waits_in_a_link_beyond_its_deadline_arrives_expired` the transport alone.
The simulator checks the rule whenever a write takes effect, and `late/a_forward_that_waited_in_a_link_is_dropped` fails without `SlotBeforeDeadline`. The judges of `check/`
allow a write in doubt five seconds. `bench mail` deletes a message as soon as its client has stopped sending the delivery, whatever that was told.

At `7fdce1d` we ran `quorate bench dark --regions us-west --seconds 1200 --rest 60 --writes 200 --partitions 2`, which is `bench mail` across a partition of 20 minutes. The dark region's clients kept calling,
and 278 of their commits ended in doubt. No message came back and no answer was wrong, no call failed in another region, and 170,782 entities were read back afterwards.

## What it cost

Each hop loses 5% of the time that is left, and the time that the last reading of the clock took to arrive. A write that cannot reach its leader in about four seconds now never applies, where it used to apply after
its call had failed. A commit that is passed to its transaction's home has 4.5 s there. Pongs and answers have about six bytes more. A connection that is kept warm pings every two seconds, and one that has been idle for longer
than twice a write's time pings before it. The rule needs clocks that run within 5% of each other, also with `readers = "none"`. We did not measure the speed.
