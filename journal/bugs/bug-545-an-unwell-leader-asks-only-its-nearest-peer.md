# Bug 545: an unwell leader asks only its nearest peer

**How it showed.** An independent review of the fix of [bug 485](bug-485-writes-go-back-and-forth-at-an-unwell-leader.md) stalled a leader's disk, and cut its nearest peer off from two other regions. No write through either of the two succeeded, although the other three regions were healthy.

**What caused it.** The leader asked only whether its nearest healthy peer could take over. If not, it proposed the transactions itself, on a disk that never synced.

**How it was fixed.** It hands them to the nearest of the peers that could take over.

**Which test shows it.** The script `health/an_unwell_leader_looks_beyond_its_nearest_peer`.

**What the fix cost.** Nothing.
