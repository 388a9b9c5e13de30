# Bug 610: a node on a disk from before all nodes moved is taken for a fork

This bug is open. It loses no data and gives no wrong answer.

**How it showed.** In `quorate-check --secure --rate 1000 --seed 756547742` at `10093f9`, nodes of all five regions moved to new addresses and back, and machines were rebooted.
One of them was then given a copy of its folder from before the moves. It and its peers refused each other as a fork until the run ended, although every address in its file was right. That breaks G14.

**The cause.** The old disk has forgotten the node's own moves. So its peers tell it of a later arrival of itself, and of moves in a majority of the regions, each with a disk number that it does not know.
`Company::is_of_a_fork` takes that to mean that a cluster of copies has left this node behind. As in [bug 462](bug-462-a-node-that-returns-after-its-clone-is-taken-for-a-fork.md), no peer is left whose word it would take for the moves.
The rule was found by reading, and a test with only those steps shows the refusal. It needs neither a clone nor an added node, which the run also had.
Without the reboots, which draw new disk numbers, the same node recovers. With `durable_counter_dir` it is still refused.

**The remedy.** Empty the folder of that node alone, as [docs/operations.md](../docs/operations.md#changing-addresses) says. The refusal gives that advice too, but speaks only of a copy that stood in.

**The fix to try.** None has been tried. A node whose freshness counter proves its disk old, and whose peers know it at its present place, could drop the arrivals that it has saved and learn them as an empty node does.
That would not help if the node is rebooted onto the old disk. It must also be tested against [bug 517](bug-517-a-node-whose-founders-name-a-fork-joins-it.md), since the last rule of this kind let a node join a real fork.

**The tests.** `known_issue_610_a_node_recovers_on_a_disk_from_before_all_moved` is expected to fail. `a_node_that_is_taken_for_a_fork_on_an_old_disk_returns_with_an_empty_folder` shows the remedy.
