# Do the tests of real processes bite?

*Planted bugs against the tests of real processes.*

A test that cannot fail proves nothing, so we planted two bugs in a throw-away build.

| Planted | Caught by |
|---|---|
| A holder trusts its lease for 5 s too long | Both tests of a paused lease holder, within 4 s: "a stale read" |
| A vote is sent before its sync | **Nothing, at first** |

**A wrong guess.** We believed that the test of a stalled disk under load proved the second rule: with two
regions dark, a write must fail. It passed with the bug. The faulty writer sends one batch early and then hangs in
its sync like a correct one, and the load had used that batch up. Killing every node cannot see the bug either,
since the page cache outlives a process. `a_vote_waits_for_its_sync` has no load, so its own vote is the stalled
batch, and it fails at once with the bug.

**What they found unplanted.** [A lease that was never regained](../protocol/a-penalty-that-never-ended.md). And once mimalloc 3
replaced `malloc` for RocksDB's sake, the binary crashed before `main` under libfaketime, in a `free` during the two
libraries' start-up. mimalloc 2 does not. In three alternating pairs of small `mail` runs on a busy machine, five
nodes used 812 to 857 MiB with it against 1,680 to 2,002, and 396 to 558 µs of CPU an operation against 430 to 657.
