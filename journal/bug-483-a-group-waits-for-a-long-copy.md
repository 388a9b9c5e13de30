# Bug 483: a group waits for a long copy

**How it showed.** It is what remains of [bug 193](bug-193-a-slow-neighbour-stops-a-group.md). Two regions are down, and one of the other three is still copying a large group. Once 16 MiB or 1,024 slots have been written to that group
meanwhile, it takes no more writes until the copy ends. A copy gets 1 MiB in each round trip, so a group of several hundred megabytes can exceed the 20 s of promise 12.

**What causes it.** A replica keeps in memory every entry that it has voted on and not applied, so it stops voting at that limit.

**What was tried.** Nothing yet. A higher limit only puts the stop off. A fix must keep such votes on the disk alone, and read them back for promises.

**Which test shows it.** `known_issue_483_a_group_is_written_while_a_needed_replica_copies_it`, in `crates/sim/tests/copying.rs`, which is expected to fail.
