# Bug 1407: a new pod voids the durable counter

**How it showed.** The durable counter was bound to the peer address and the machine's id, and was ignored in silence if either changed. Beside two dark regions, a restarted pod stayed out. And as process 1, a node that waited for its cluster ignored `SIGTERM`.

**The fix.** The counter is bound to the advertised address and to its own file's inode and time of birth. It so follows its volume to any machine, while a copy of the file counts nowhere. A file of version 11 counts where it did, and is bound anew when it is next written.
The log says why a counter is ignored. The signals' handlers are installed first, and the signals are blocked while a node replaces its own process.

| Option | Why not |
|---|---|
| Bind it to nothing but its file | An image of a whole machine, started at another address, would vote at once under its original's incarnation |
| Keep the machine's id | Every pod may have another |

**The cost.** An image of both volumes that advertises its original's name now passes for fresh on another machine too. The documents have always forbidden restoring the two together.

**The tests** are `its_second_place_outlives_the_machine_but_counts_for_no_copy`, `a_second_place_of_version_11_counts_on_its_machine` and `a_node_that_waits_for_its_cluster_handles_sigterm`.
