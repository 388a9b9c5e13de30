# Following a replica back to its votes

*A rebuild that went back and forth forgot where the votes were.*

2027-01-01

## The problem

While a replica moves to another node, its votes are still on the old node's disk. The new node therefore names its predecessor, and a
recovery that needs those votes follows the names back. Each node kept one name.

Seed 437329 rebuilt a replica from c to c3, to c2, and to c3 again. The second visit replaced c3's name for c with c2, so c2 and c3 named
each other and nobody named c. With two other disks lost, the shard counted three and stopped.

We had listed that as a fault of liveness only. It was worse. When the names formed a cycle, we took the replica for whole if any node
of the cycle had votes. Let the replica go from a to a2, where it votes on a write, and then to a, a3 and a. The cycle is a and a3, and a has
votes from its first time. Recovery never asked a2, and **lost an acknowledged write with only two disks lost**. The script
`recovery/an_older_copy_does_not_stand_in_for_a_newer_one` shows that on the earlier code.

**Why our checks missed it.** It takes four changes of one replica's node, three of them interrupted between the fence and the copy, and then two
lost disks. One seed in 960,000 came near. The model of recovery has one move, and the model of the shard map copied the rule for cycles from the code.

## Options

| Option | Why not |
|---|---|
| Keep the first name, and ignore later ones | A later predecessor may have finished its recovery and voted. |
| Keep the first name and the last | The same holds for one in the middle. |
| Keep a set of names, and ask every node that can be reached from it | It waits for nodes that rightly deleted their copies long ago, and an old copy can hide the loss of a newer one. |
| **Keep every displaced holder, with its incarnation** | Chosen. |

A node names a holder just before it draws an incarnation above that holder's. So when the walk arrives at a node that was displaced under
some incarnation, the step before is that node's newest name below it. Incarnations fall at every step, so there are no cycles, and the special
rule for them is gone. The walk ends at the last node that was in good standing. The list is emptied when the move ends.
