# Bug 570: three retired nodes' files deceive a wiped node

**How it showed.** The folders of three nodes of different regions were copied at one moment, and the nodes were then retired in turn. Later another node lost its disk, and reached only those copies,
which had a list of tokens of their holder's own. It recovered from them, and the holder's token made an admin token there. That node is a true member, so its peers believe its list when it reaches them.

**The cause.** A node learns of retirements from the map, and an empty disk has none. The three certificates are still valid, and three nodes in good standing confirm a list.

**Why it is open.** The wiped node sees exactly what it would have seen before the retirements, beside one dark region, and there it must recover. Its configuration and the certificates are the same in both cases.
Asking for all four other regions would end recovery beside a dark region, and the files of four retired nodes would still deceive it. Only something outside the node's disk can tell it, and
[a new authority](../../docs/security.md#if-a-key-was-stolen) does.

The node could throw its list away on learning that those who confirmed it are retired. That was considered, and not built. The thief is an admin at that node by then, and can keep its map ahead of the true one.
And honest nodes that took several quick retirements for this case would all forget their revocations together.

**The test** is `known_issue_570_three_retired_nodes_files_plant_no_token_through_a_wiped_node`, which is expected to fail.
