# Only an operator writes a disk off

*The automatic rebuild lost writes, and is now a drain; salvage after three lost disks.*

2027-01-01

## The problem

An outside audit of `ccf67b4` reproduced three faults with one root. The role `Dead` meant both "this node is silent" and "this disk
is lost", a timer could give it, and `cluster add` could take it back.

- **Fault 24.** A shard with one old disk and one empty disk was rightly waiting for a third node, which was only switched off. After
  `rebuild_after_s` that node was declared dead, its heir completed "all four in any state", and 10 of 16 acknowledged writes were lost.
- **Fault 17.** A replacement waited for no other claim. Adding the dead node again turned it into a move, so three seats could move
  in at once, and each waited for the others.
- **Fault 16.** A node that returned after all its peers had moved still believed in its own standing. Added again, it recorded
  each move as finished without copying anything.

There was also no way to bring a shard back once three of its disks were gone.

**Why our checks missed them.** The simulator refused any fault that would be a third lost disk, and it counted a replacement as one.
So it assumed the very thing that the timer broke. It also had its own stand-in for the map, which never took an order back, and none of
the real rules for claims ran in it. The independent check never waited for `rebuild_after_s`, and never added a replaced node again.

## Options for the automatic rebuild

| Option | Why not |
|---|---|
| Turn it off | A cluster of many nodes would then need an operator for every lost machine. |
| Check the shards' health first, as the audit tried | A copy takes hours, and the shard can lose two disks between the check and the fence. |
| An ordinary drain | A move needs four peers in good standing, so two silent nodes in one shard would wait for each other for ever. |
| **A drain that needs three** | Chosen. The node that fences counts its peers at that moment, and the silent disk stays a predecessor. |

So there are two roles now. `Absent` is given by the timer, changes no count of copies, and can be undone. `Retired` is given by an
operator, and is permanent. That alone ends fault 17, because a replacement can no longer become a move. `replace` asks every node for the
state of its seats, and refuses unless three other copies of each shard are in good standing.

The price is availability in one case. If two more nodes of a shard reboot while its rebuild is under way, the shard waits for the
absent node, as it would have before the rebuild began. Earlier it went on without that node.

For fault 16 the audit suggested claiming nothing until superseded. That would stop the heir in the map's own shard, which takes its seat
before it can claim it. A move is instead recorded only when a majority counts the new node.

## What we got wrong on the way

An automatic order can now take a seat from a node that is still moving in. We first thought that following the predecessors back was
enough. Random runs with the new fault disagreed twice, each time with a shard that stopped with only two disks lost:

| Seeds that failed | Cause | Change |
|---|---|---|
| 3 of 30,000 | The seat went back to its old node, which began again as an empty seat and so hid its own votes. | It keeps saying that it has them (`Handover::Back`). |
| 2 of 400,000 | Two nodes named each other as predecessors, and we asked only one of them for votes. | We ask every node of the cycle. |

Five more of those 400,000 came from the simulator's stand-in for the map. It allowed a second rebuild beside a seat that was moving back,
and it deleted a copy that the real rule keeps. Both now follow the real rules, which an exhaustive model runs as they are (now `cluster/model/`).

## Salvage

| Option | Why not |
|---|---|
| Record the consent in the map | The map may be in the lost shard, and a stored consent could apply to a later loss. |
| Declare the best copy to be the truth | Each remaining copy may have writes that the other lacks. |
| Go ahead without nodes that do not answer | Such a node may return in good standing, with another history. |
| **Lift the refusal of three empty disks, in memory** | Chosen. Recovery from all four already merges every copy. |

Two things needed more than that. The salvaged shard may hold an older map than the nodes do, which could undo a retirement, so a node
that reads an older map than its own writes its own back. And a lost disk that turns up later has entries in slots that have been used
again, so claims name the last salvage, and a disk that had no part in it stays out.

## What is left

- If a move's target fences, is passed over as absent, and then loses its disk while fewer than three peers are in good standing, the shard
  waits for it. `cluster replace` of that node ends the wait, unless the map is in that shard.
- A salvage needs a running node in every seat, so machines that are gone must first be started again under their names.
- A holder that loses its disk just after it has recorded a move counts as a lost disk, even if the old node still has its copy.

## Details of the design, as of 2027-01-08

The shard map is in a shard too, which may need a retired node's successor before it can recover. In that one shard,
a successor that cannot read the map takes the retired node's replica on the word of its own copy (`node/membership/mover.rs`).

A salvage has a name, which each surviving disk saves. A survivor that hears of it late may have been sent no votes meanwhile, so it pulls its summaries again.
