# Bug 3116: one wrong replica can stop a group

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** The manual of `c64d4c4` said that one wrong replica can stop a group until an operator chooses, if the logs have been trimmed. It also said that a replica which takes a peer's state before a difference is known may not save its own. `a10b2712` cut both, and the audit found no fix for either.

**The cause.** It has not been traced, and neither case has been reproduced since.

**What is left.** No fix has been tried yet.

**No test shows it.** The simulator excuses stopped groups.
