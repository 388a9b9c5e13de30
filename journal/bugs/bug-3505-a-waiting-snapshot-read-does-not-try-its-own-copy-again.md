# Bug 3505: a waiting snapshot read does not try its own copy again

**This bug is open.**

**Who found it.** An independent record of clients under faults, at `729cc945`.

**How it showed.** Nine snapshot reads of one group began 1.2 to 1.8 s after a split, and failed after 4.5 s. Reads that began later were answered at once, at the same node.

**The cause.** It is not known. A read that waits seems not to try the local copy again.

**What is left.** No fix has been tried yet.

**No test shows it.** It was seen in one run, and has not been reproduced.
