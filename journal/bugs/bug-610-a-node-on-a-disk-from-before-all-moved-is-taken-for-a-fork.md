# Bug 610: a node on a disk from before all nodes moved is taken for a fork

This bug is open. It loses no data and gives no wrong answer.

**How it showed.** In `quorate-check --secure --rate 1000 --seed 756547742` at `10093f9`, nodes of all five regions moved to new addresses and back, and machines were rebooted.
One of them was then given a copy of its folder from before the moves. It and its peers refused each other as a fork until the run ended, although every address in its file was right. That breaks G14.

**The cause.** The old disk has forgotten the node's own moves. So its peers tell it of a later arrival of itself, and of moves in a majority of the regions, each with a disk number that it does not know.
`Company::is_of_a_fork` takes that to mean that a cluster of copies has left this node behind. As in [bug 462](bug-462-a-node-that-returns-after-its-clone-is-taken-for-a-fork.md), no peer is left whose word it would take for the moves.
The rule was found by reading, and a test with only those steps shows the refusal. It needs neither a clone nor an added node, which the run also had.
Without the reboots, which draw new disk numbers, the same node recovers. With `durable_counter_dir` it is still refused.

**The remedy.** Empty the folder of that node alone, as [docs/operations.md](../../docs/operations.md#changing-addresses) says. The refusal gives that advice too, but speaks only of a copy that stood in.

**What was tried.** For a time a node believed a history that had returned to its own place and to those of two other regions. That let it in when all had come back. But it also admitted a fork whose disks had been started
on those three machines, which stopped the live cluster. That is [bug 712](bug-712-a-fork-that-has-visited-three-machines-stops-the-live-cluster.md), and it is worse than this one, so the rule was undone.

No rule that goes by places can do better. Compare two histories, in which the node's file names the addresses that answer.

1. All five nodes move, and some or all move back. The first is then given a copy of its disk from before the moves.
2. Snapshots of all five serve as a second cluster on other machines. The same number of them are started on their originals' machines. The first machine then gets its live disk back, while the live peers are out of reach.

The node has the same disk and file in both, and gets the same messages. Its freshness counter does not help, because in both another disk has served on its machine.

**The tests.** `known_issue_610_a_node_recovers_on_a_disk_from_before_all_moved` is expected to fail. `a_node_that_is_taken_for_a_fork_on_an_old_disk_returns_with_an_empty_folder` shows the remedy.

**Later.** Since [one rule for copies](../membership/a-copy-counts-as-a-lost-disk.md), a copy of the old folder recovers. What remains is a rollback of the volume itself. That entry lists the present tests.
