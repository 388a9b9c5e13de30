# Bug 530: a restart forgets what a replica lacks

**How it showed.** A node had recovered without a group that no region could send ([175](bug-175-a-lost-group-keeps-its-shard-from-recovering.md)), and was restarted. Until a peer reminded it, an `EVENTUAL`
read there said that the group's entities did not exist, and the node called itself a whole copy of the shard. The old node of a move could then delete the last readable copy, and `quorate cluster replace` could write
one off. A node with a damaged copy called itself whole for up to a second. Current reads and writes were not affected, since they load the group's acceptor state.

**What caused it.** That a group had been left behind was saved only in its acceptor state, which a start does not read. A replica said that it lacked something only once the group was stranded again.

**How it was fixed.** The store lists those groups in its `meta` family, and a start is given them together with the damaged ones. A replica lacks such a group until it has applied the missing slots, and then clears
the record. A node also looks at its store's marks before it tells another what it holds.

**Which test shows it.** The script `damage/a_restart_does_not_forget_what_a_replica_lacks`, and `a_store_says_at_once_which_groups_it_lacks_and_so_does_one_that_is_restored`.

**What the fix cost.** One key for each such group, and a look into a set that is usually empty for each acceptor state that is saved. A start loads all those groups.
