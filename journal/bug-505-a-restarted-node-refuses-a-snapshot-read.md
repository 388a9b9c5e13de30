# Bug 505: a restarted node refuses a snapshot read

**This bug is open.** It is the price of the fix for [bug 500](bug-500-a-cut-off-node-serves-an-unconfirmed-snapshot.md).

**How it shows.** A node cannot reach a majority, and does not know a group's newest state to be confirmed. If it has no earlier view of the group, its snapshot reads get `UNAVAILABLE`
until the majority is back. All other groups are served.

A confirmation is saved within a second, and views are only in memory. So this meets the groups that were written in the last second before the node was killed, and that have not been used there since.
It can also meet one that was installed or caught up just after a write, one that was not in memory when it was last written, and one whose old rows the store has wanted back.

**Why it stays.** The node cannot tell such a state from a wrong one, and a refusal is better than a wrong answer. Since the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md), its disk has
what is needed to take the unconfirmed slots back, except in indexes. Reads do not use that yet.

**The test** is `known_issue_505_a_restarted_node_without_a_majority_refuses_a_snapshot_read`.
