# One account of room

*Whatever grows a store by its own work asks one account first. A delete that has no room for its copies is confirmed before it is applied.*

**The problem.** [The rules for room](rules-for-room.md) weighed only clients' requests, and priced a delete at nothing. But an apply copies what it deletes, and an index is built in all regions at once. Both took whole clusters down (bugs 9150, 9151 and 9157).

## The account

`storage/room.rs` has two purposes. *Growing* stops where a node would stop calling itself short of room, so it never has a client refused. *Keeping up* stops where the node would call itself full. The part of the log that gives way counts as free, since it fills every disk to three quarters by design. Changes in memory count as written.

## A large delete

These options were weighed by reasoning, and only the last was built.

| Option | What came of it |
|---|---|
| Refuse a commit that deletes too much | The node that takes the call may not hold the group, and would have to read every size first. Messages and expiry would pass it by, and ten commits that each fit still fill the disk |
| Keep a reference to the deleted value | The value must then outlive its row in the tables, in pages and in rechecks. That is a new format |
| Keep no copies on a short disk | A peer that takes this state would count the slot as confirmed, and one wrong execution could spread |
| **Confirm first, and then apply** | Built. A forecast does the same for quick entries, and testimony on a later slot is a message that every release takes |

A disk with room goes the old way, so only short disks pay the round trip. A mixed cluster works too, since a replica that has applied the slot testifies to it as ever.

An entry can wait for long only if no majority agrees with it, or if all peers are further on and have trimmed that slot from their logs, while the copies do not fit even in half the reserve. `quorate status` then names the group, and the node serves all others.

## Copies

The protocol is told for which copies the disk has room, and asks for no pages otherwise. Holding an install back in the store would have kept a thread, and the node would have counted its disk as hung. Entries always come, since they may delete.

## Disks that an earlier release has filled

We filled three disks with the release before, by each of the three bugs, and then started this one.

| Bug | What came of it |
|---|---|
| 9150 | With 12 to 80 MB free of 1,258, all nodes started, applied the delete without copies, and took writes again after 28 s |
| 9157 | The node gave up its old log. Its first starts failed, because compactions took the room that the opening checkpoint needed. They now wait for the first round of tidying |
| 9151 | The nodes start, but nothing is dead: the index's rows are live. So an unfinished index now gives way. That frees nothing if less is free than one compaction writes, which on those disks of 524 MB was about 100 MB. The operator must then add that much |

Letting a burst of deletes settle as soon as growing lacks room, and not only on a short disk, was tried and taken back. It can hold each checkpoint of plain inserts up for 2 s.

## A catch-up

The first idea was to have each partial answer testify to its last slot. But an answer has up to 1,024 entries, whatever they delete, and its sender does not know how much that is.
The second was to answer `AskTestimony` from the log. A replica that recovers neither sends nor takes those messages, and it is the one with most to catch up.

So the receiver, whose disk says how much it has kept, fetches the one entry again whose slot it wants confirmed. That needs no new message.
