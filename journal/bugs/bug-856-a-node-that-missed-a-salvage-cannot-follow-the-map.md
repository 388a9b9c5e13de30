# Bug 856: a node that missed a salvage cannot follow the map

**How it showed.** A spare was off while the map's shard was salvaged. Of all the disks that were left, only its own knew that a further node had joined. After its return it ignored every map of the cluster, and only its log said so.
A retirement has the same effect. So has such a map if the node has taken it from a lost disk, before any peer gave it the present one. An empty node can do that only if the lost disk has not found out what it is
([bug 854](bug-854-an-empty-node-takes-a-lost-disks-map.md)).

The node hears of no later move, index or order. Which replicas count is decided by their own tables, and not by the map.

**The cause.** No later map may lack a member, give its number to another name, or undo a retirement. A salvage can do all three.

**Why it is open.** Three ways were considered, and none was built.

- The node could take any map that says it follows a salvage. But then the holder of a retired node's files could undo its retirement everywhere, through one node that had missed it.
- The node could bring its knowledge into the cluster's map. But the number may belong to another node by then, and a retirement would stop a node that now serves, which was [bug 850](bug-850-a-lost-disk-retires-a-survivor.md).
- The salvage could wait for every member. But a node that is off for good can be retired only through the map, which is what has been lost.

The warning in the node's log now gives the remedy, which is to move the data folder aside.

**The tests** are `known_issue_856_a_node_that_alone_knew_of_a_join_follows_the_map_after_a_salvage`, which is expected to fail, and `a_node_that_cannot_follow_the_map_after_a_salvage_returns_with_an_empty_folder`.

**Later.** Since [one rule for copies](../membership/a-copy-counts-as-a-lost-disk.md), such a node takes the new epoch's map from a current read, and never on a peer's word, so a retired node's files cannot undo a retirement. The bug is fixed. That entry lists the present tests.
