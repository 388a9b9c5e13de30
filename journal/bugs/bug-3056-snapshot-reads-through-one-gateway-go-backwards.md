# Bug 3056: snapshot reads through one gateway go backwards

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A gateway showed a count of 2 in a snapshot read. Its node was then killed, and it showed 1, from a region that had been cut off.

**The cause.** A node remembers what it has shown of each group. A gateway does not, and its reads may reach different nodes.

**What is left.** No fix has been tried yet. A gateway could keep floors, as a node does.

**The test** is `known_issue_3056_snapshot_reads_through_one_gateway_never_go_backwards`, which is expected to fail.
