# Bug 857: a lost disk tells an empty node that it is retired

**How it showed.** An independent review combined bugs [850](bug-850-a-lost-disk-retires-a-survivor.md) and [854](bug-854-an-empty-node-takes-a-lost-disks-map.md) with real nodes. A salvage had given up a node's retirement,
and a disk that remembered it had been put back. That node then lost its own disk, and asked the lost one first. It stopped as a retired node, at every start, although the cluster needed it.

**The cause.** The refusal comes in the handshake, before the check of bug 854. And an empty node has no map with which to compare the peer's.

**The fix.** An empty node that is called retired asks each of its other seeds and founders once more. It joins if one of them gives it a newer map than that of the refusal, and otherwise it stops as before.

**The test** is `an_empty_node_is_not_retired_by_a_lost_disk`.

**The cost.** A retired node with an empty disk takes one more round of its seeds and founders to stop. If it reaches only the lost disk in that round, it still stops. It records nothing, so a restart is enough.
