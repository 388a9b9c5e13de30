# A move is not a lost disk, and the map must not wait for itself

*Two ways in which a move stopped shards for good.*

Both problems came from the [independent check](../testing/independent-check.md), and both stopped shards for good.

## A move, and two lost disks

A move is a recovery on another node. For the second or two between fencing the old node and having copied, the seat
is empty, and we had simply counted that as one of the two disks that may be lost. The simulator's fault model said
the same, so a million seeds had nothing to object to. The check wiped two more, and recovery refused: three disks
were blank, although the old node had everything.

Thinking it through showed something worse. If one of the two losses is an **old** disk and not an empty one, only two
seats are blank, recovery goes ahead, and a write that was only on those two and the old node is **lost without a
word**. No run had hit that. The script `recovery/a_move_is_no_lost_disk` does, with the new rule switched off.

The options were weighed by reasoning:

1. **Call the move off,** and let the old node recover as an old disk. This was our first idea, and it is wrong twice.
   It cures only the refusal, not the silent loss, since nobody notices that. And calling off is a change to the
   map, whose own shard may be the one that is stuck.
2. **Let the new node copy from the old one** before anybody counts it. It needs links within a region, which the
   protocol does not have, and the old node must stop voting first, so the seat is out of use for longer.
3. **Let the other seats copy from the old node.** They already have links to it, it has stopped, and copying more
   votes is always safe. Built: one field in a seat's record, and about 90 lines.

The new node must have "I follow that node" on its disk *before* it fences, or a crash between the two would forget it.
That costs each move one more sync. It drops the claim when the map says that the old node is dead or that the move is
over. Without the second, a disk restored to the middle of a move would have others wait for a node that has deleted the shard.

The price: if the old node dies in that second *and* two other seats reboot, the shard now waits for it, for its
replacement, or for `quorate vouch`. Before, it would have carried on, and could have been wrong.

The simulator and the recovery model now allow two lost disks beside a move. One seed in 300 copies from a predecessor.

## An heir that needed the map

A node may take another's seat only on a current read of the map, or two could fence each other for ever. After a
reboot of four regions, the map's shard needs all five seats, and one of them was to be taken by an heir that was
waiting to read the map. A test with real processes confirmed that reading: it hangs without the fix.

Now, if the map cannot be changed, a node takes its seat *in the map's shard only* on the word of its copy, and only from
a node that the copy calls dead. Two heirs with different copies cannot duel, since neither is dead to the other. All
other shards wait for the map as before.

## What a second reader found

Within minutes, three holes, all of the kind that the fixes were about:

- A new node that crashed between *sending* its fence and syncing it came back, saw the old node in its table, stood
  down, and so forgot whom it followed. That lost a write. The claim now outlasts a change of standing
  (`recovery/a_crash_does_not_forget_the_predecessor`).
- Two heirs in two regions each knew only the other's dead node, so neither ever had "all four". The simulator hid it,
  because it told its nodes more than the real map did. A recovering seat is now told of heirs, not of the dead.
- A disk that was restored to the middle of an old move, while its seat was already moving on, was never shown the map. So it
  kept naming a predecessor that had long deleted the shard, and rebooted seats waited for that. It is now shown the map.
