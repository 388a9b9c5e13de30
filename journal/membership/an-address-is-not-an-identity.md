# An address is not an identity

*Nodes that move, copies of nodes, and retired nodes.*

*2027-01-01.*

**The problem.** Addresses were in the map, and any starting node wrote its own there. The outside audit showed that a
cluster whose addresses had all changed could never gather the majority that it needed to record them (fault 18), that a
clone or five restored snapshots took the originals' places (20, 15), that `vouch` made a second holder of a seat (22),
and that a node which had been written off was trusted for as long as its certificate lasted (34). All our tests started nodes
through the demo, which never changes an address or copies a folder.

**Options.**
- *Let the configuration override the map.* That cures 18, and makes 15 easier: the copies' files are all that they need.
- *Bind a name to a disk's random id in the map.* A copy of the disk has the same id, and a new disk would need a majority.
- *Each node keeps its own addresses, and takes a new process for a member only if no other answers at the known address.*
  Chosen. It needs no majority, and it costs one extra handshake when a peer has restarted, or up to 4 s if its old
  address drops packets. A starting node also probes the address at which its own folder last served.

**A refused copy neither exits nor keeps trying.** Either way it would be there at the original's next restart, and take
its place. It becomes a process that holds no store and no peer port, and says why. One peer's word is not enough for that, since
a peer that was cut off may have taken the copy for the original: it takes a majority of the regions, or the node's own probe.

**A wrong guess.** We thought that this rule kept two clusters apart after a partition. Snapshots that cannot reach their originals
are indistinguishable from fault 18, so they serve. Our test then joined the networks while one live node was restarting. Its copy
was admitted, brought the other history's incarnations and log, and a replica diverged. Whoever answers at an address says nothing
about history, so each folder now has the time at which it came to its place, and each node remembers that of its peers. A
caller gives up if one end has known a newer copy of the other *and* that other knows only an older copy of it. Refusing on the first
half alone was simpler, but then an original could never return after a clone had stood in for it.

**A second wrong guess.** At first only the times were compared. A wipe gives a folder a new time too, so the independent check
soon restored an old disk after three wipes, and that node and its peers called each other forks for ever. Only a change of place counts now.

**What is left.** That check needs the two nodes to have dialed each other's counterparts, so it can miss a pair that shares no shard, or
a live node that has moved since the fork. It can also part two honest nodes, if one moved while a copy stood in for the other elsewhere;
emptying either folder ends that. `vouch` cannot see a copy that has the original's address and machine id. A node that has not
heard of a retirement trusts the retired node until it does.

[An independent review](../testing/the-review-of-the-fixes.md) later let a displaced original return by itself, and let two honest nodes find each other through their peers.
