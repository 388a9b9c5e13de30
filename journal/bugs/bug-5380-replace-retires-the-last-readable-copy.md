# Bug 5380: `cluster replace` retires the last readable copy

**Who found it.** An independent test of the operator's tools saw it once. The test below repeats it.

**How it showed.** A group had a bad block in four regions, which nobody had read. The fifth node was stopped, and `replace` retired it for good.

**The cause.** The order went by the damage that the replicas knew of. A scrubber takes up to a week to find a bad block.

**The fix.** The command first has the other regions read the node's shards, by the surveys of `verify`, and needs a majority without damage for each part. It does not wait for the rest, so a dark region holds nothing up. It needs no new message.
A move and an automatic rebuild were safe already: the old node keeps its copy until its successor has read all of it.

The order at `/admin/cluster` still goes by what is known, since the reading can outlast any request. A node of version 12 that is asked compares the shards instead, which makes the damage known.

**The test** is `the_last_readable_copy_is_not_retired_although_no_damage_is_known`.

**The cost.** Unless the node has been drained, its retirement and the rebuild wait until three regions have read its shards. That includes a node whose key was stolen. It has not been timed on a large store.
