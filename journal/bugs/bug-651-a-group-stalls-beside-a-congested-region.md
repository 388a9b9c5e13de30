# Bug 651: a group stalls beside a congested region and a slow one

**How it showed.** The simulator's seed 71134874 failed at `1496fd8`. After stalled disks and trimmed logs, one region's links become slow and another's bulk lanes congested.
One of the three healthy regions then got no commit through to one group in about 38 s, which breaks the promise that any three healthy regions write. No write was lost.

**The cause.** Our first guess was that region's many campaigns, but they were only a symptom. It was copying the group from the slow region, and sent its clients elsewhere meanwhile. After ten seconds it left that source, and asked a healthy one.
A client arrived before the answer, so it asked a third peer too. The healthy source's first page began a transfer. Then the third peer answered that it had nothing, and that ended the transfer, although it was another peer's.
The replica went on through its peers, and so came back to the slow one, with which it now had twice the patience.

**The fix.** Once a transfer has begun, the replica no longer waits for any other peer's answer, and so cannot take it for a failure of the transfer.

**The tests.** The script `catch_up/a_transfer_outlasts_another_peers_empty_answer`, and the seed, in `crates/sim/tests/seeds.rs`.

**The cost.** None is known.
