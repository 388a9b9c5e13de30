# Bug 610: a node on a disk from before all nodes moved is taken for a fork

The case that showed is fixed. A narrower one remains, which looks the same as a fork. It loses no data and gives no wrong answer.

**How it showed.** In `quorate-check --secure --rate 1000 --seed 756547742` at `10093f9`, nodes of all five regions moved to new addresses and back, and machines were rebooted.
One of them was then given a copy of its folder from before the moves. It and its peers refused each other as a fork until the run ended, although every address in its file was right. That breaks G14.

**The cause.** The old disk has forgotten the node's own moves. So its peers tell it of a later arrival of itself, and of moves in a majority of the regions, each with a disk number that it does not know.
`Company::is_of_a_fork` took that to mean that a cluster of copies has left this node behind. As in [bug 462](bug-462-a-node-that-returns-after-its-clone-is-taken-for-a-fork.md), no peer is left whose word it would take for the moves.
The rule was found by reading, and a test with only those steps shows the refusal. It needs neither a clone nor an added node, which the run also had.
Without the reboots, which draw new disk numbers, the same node recovers. With `durable_counter_dir` it is still refused.

**The fix.** A history that tells of returns to this node's present place, and to the known places of two other regions, has not left the node behind. Its disks are on the machines of a majority of the regions.
If it were a fork, three live disks would have been replaced by its copies, which is more than assumption B allows. The other rules still hold: the node refuses such a peer if it is connected to a member that is said to have moved,
and it believes moves in five regions only with backing. The rule needs no freshness counter, so it also works after a reboot onto the old disk.

The first version only asked that at most two regions be elsewhere. A node of a fork that had not yet dialed all the others met that too, and a test saw a live node join it. So the returns themselves are counted.

**What remains.** The node has come back to its old place, but the nodes of two or more other regions have not. With exactly two it may get in or not, since a return stops counting once the node has dialed that member. Compare two histories. In both, the node's file names the new addresses, and nothing answers at the old ones.

1. All five nodes move. The first moves back, and serves. It is then given a copy of its disk from before the moves.
2. Snapshots of all five serve as a second cluster on other machines. The first snapshot's disk is put on its original's machine, and serves that cluster there. Then the live disk is put back, while the live peers are out of reach.

The node has the same disk and file, and gets the same messages. In the second history it would serve the fork's data, and the fork's tables would supersede its replicas, as in [bug 517](bug-517-a-node-whose-founders-name-a-fork-joins-it.md).
We considered admitting a node whose freshness counter proves its disk old. But the counter proves that in both histories, since another disk has served on the machine. So the node stays out until its folder is emptied, as
[docs/operations.md](../docs/operations.md#changing-addresses) says.

The node also stays out if its disk is rolled back so soon after its return that no peer has dialed it there, which takes them about a second. They then still know it from the other place, as in bug 462.
A call from the node cannot count instead, because a live node that calls a fork would then teach the fork its place.

**The tests.** `a_node_recovers_on_a_disk_from_before_all_moved_and_came_back` and `an_old_disk_believes_in_moves_that_have_ended_in_its_own_place_and_in_two_others` show the fix.
The first history is `known_issue_610_a_node_recovers_on_a_disk_from_before_all_moved_and_it_alone_came_back`, which is expected to fail, and `a_node_that_is_taken_for_a_fork_on_an_old_disk_returns_with_an_empty_folder` shows its remedy.
The second is `a_node_keeps_out_a_fork_whose_disk_has_served_on_its_own_machine`.

**The cost.** A node now joins a fork whose disks have served on its own machine and on those of two other regions' originals, unless it is connected to one of the remaining originals.
