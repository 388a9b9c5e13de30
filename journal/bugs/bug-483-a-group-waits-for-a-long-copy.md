# Bug 483: a group waits for a long copy

**How it showed.** It is what remains of [bug 193](bug-193-a-slow-neighbour-stops-a-group.md). Two regions are down, and one of the other three is still copying a large group. Once 16 MiB or 1,024 slots had been written to that group
meanwhile, it took no more writes until the copy ended. A copy gets 1 MiB in each round trip, so a group of several hundred megabytes can exceed the 20 s of promise 12.

**What causes it.** A replica keeps in memory every entry that it has voted on and not applied, so it stops voting at that limit.

**What was fixed.** Ordinary writes met the limit on slots long before that on bytes: a calendar with 80 writers a second did so in 13 s. A replica whose vote is needed during a copy now takes 32,768 slots.
At 1.4 kB for a write, that calendar has two and a half minutes, in which some gigabytes are copied. It costs about 10 MB for each such group.

**What is open.** The limit of 16 MiB remains, and a higher one would only put the stop off. We looked at two ways to remove it, and built neither.

- The replica could delete its votes in slots that it knows to be decided. But an acknowledged write would then be on two disks, and the brief promises three.
- It could keep such votes on the disk alone. But the store also holds every unapplied vote in memory, and each checkpoint saves them from there. Loads, promises, campaigns and inventories would all have to read them in pages.

**What was tried.** We built a third way, and dropped it: pacing the group's writes, so that the copy ends before the limit is met. A replica does not know how long its copy will take, so it gave out the first half of its room at once,
and of the second half a share of t / (t + 40 s) after t seconds. In the simulator, the room was 800 writes, and the copy took about a minute.

| Writes a second | Writes that failed without pacing | With pacing |
|---|---|---|
| 50 | 1,796 | 1,992 |
| 10 | 0 | 52 |

Slots are decided in order. So once writers are faster than the pace, every write waits longer than its 4 s, and the group stops for its clients although its log moves. A leader could refuse the excess at once, but those writes would fail too.
No pace can help, since the same 16 MiB get through either way. Letting each page earn more room would not do either: with eight partitions, a host's part of the memory for such entries is only 32 MiB.

A fix must keep the entries on the disk alone. A damaged copy already logs entries without executing them, and makes up for them later. A copy that is being fetched could do the same, if a state could be installed behind the group's head. The rule that a head never falls forbids that today.

**Which tests show it.** `a_group_takes_thousands_of_small_writes_while_a_needed_replica_copies_it` shows what was fixed. `known_issue_483_a_group_is_written_while_a_needed_replica_copies_it` is expected to fail. Both are in `crates/sim/tests/copying.rs`.
