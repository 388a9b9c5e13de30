# Bug 269: a salvage ignored a copy that it had listed, and the copy was deleted

**How it showed.** A node whose shards had been rebuilt elsewhere had the last copy of some writes. The command named it, took nothing from it, and
the node then deleted its copies.

**The cause.** A recovery copied only from holders, and from the old nodes of moves that had not ended.

**The fix.** The consent lists every superseded node that still has its votes, and the salvage copies from them all. A replica with such a node in its
own region lets another region finish first. If every recovering replica has one, one region's are left out, and the command says so. A superseded
copy that had no part in a salvage is kept until its node is given the shard again.

**The test.** The script `a_salvage_uses_the_copy_of_a_superseded_node`, and the tests in `cluster/src/salvage.rs`.

**The cost.** A copy that is kept takes room until its folder is emptied.
