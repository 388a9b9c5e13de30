# Bug 516: the old machines of a prepared move of all nodes served

**How it showed.** An independent review of bug 463 marked the folders of all five nodes with `quorate prepare-move`, and started them again where they were. They served. After a move they would be a second cluster,
with stale reads and lost writes.

**The cause.** The mark only made a folder recover, and five replicas that all answer recover from each other.

**The fix.** The mark names the address and the machine that the node is leaving, and the node refuses to start there. `quorate prepare-move --cancel` calls the move off. The folder then recovers, as it did before.

**The test.** `the_old_machines_of_all_nodes_start_only_if_their_move_is_called_off`.

**The cost.** Calling a move off takes a command. So does a move to a machine that has the old one's address and machine id.
