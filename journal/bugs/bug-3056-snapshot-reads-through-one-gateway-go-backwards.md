# Bug 3056: snapshot reads through one gateway go backwards

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A gateway showed a count of 2 in a snapshot read. Its node was then killed, and it showed 1, from a region that had been cut off.

**The cause.** A node remembers what it has shown of each group. A gateway does not, and its reads may reach different nodes.

**The fix.** A gateway remembers which node's process has last shown each group, and when another has (`cluster/shown.rs`). A read that goes to a different process carries a limit on its lag, so its answer has every slot that was chosen before then.
Nodes already use such a limit for the floors that they have forgotten. It covers lookups of several groups, queries without an ancestor, and a node's restart too.

| The options that lost | Why |
|---|---|
| Floors of slots, as at a node | Replies would have to name each group's slot, and a query without an ancestor has none |
| Comparing replies' `read_time` | A reply of several groups has only one |
| A current read after each change of node | It needs a majority even where the node is known to be level, and does not raise that node's own floor |

**The tests** are `snapshot_reads_through_one_gateway_never_go_backwards`, and those in `shown.rs`.

**The cost.** A gateway takes 4 MiB more, and a call three bytes more. Just after a change of node, a snapshot read may take a round trip to a majority. Without a majority, a node refuses a group that another has shown through that gateway since it was cut off.
Groups share 65,536 records, so a busy gateway extends that to their neighbours. Nodes of `729cc945` ignore the limit.
The fix caused bug [4880](bug-4880-a-wide-snapshot-read-makes-a-gateways-others-need-a-majority.md).
