# Bug 9158: a segment from the future keeps erased data

**Found by** an independent test of erasure.

**What happened.** After the machine's date had been ahead, the log kept erased data, and the status said nothing.

**The cause.** A segment with a future time had the age zero until that time, and all later ones waited behind it.

**The fix.** Such a file is given the present time when the store opens, or when its age is first asked.

**The test** is `a_segment_from_the_future_ages_from_now_on`.

**The cost.** One `fstat` for each segment at a start.
