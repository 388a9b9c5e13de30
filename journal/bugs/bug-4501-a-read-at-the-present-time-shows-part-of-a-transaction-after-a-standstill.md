# Bug 4501: a read at the present time shows part of a transaction after a standstill

**Found by** `quorate-check`, once: seed 984742546, with `--faults standstill --direct`.

**How it showed.** All five nodes' clocks had just stood still. A read-only transaction with the present as its `read_time` then saw a transfer in one group, and not in another.

**The cause.** It was not traced. Stamps lag after a standstill, so this is probably bug 4003.

**The fix.** That of bug 3052, which rests on no clock. The run that showed it cannot be repeated exactly.

**The test.** That of 4003.

**The cost.** That of 3052.
