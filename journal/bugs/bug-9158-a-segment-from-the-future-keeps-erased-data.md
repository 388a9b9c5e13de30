# Bug 9158: a segment from the future keeps erased data

**Found by** an independent test of erasure.

**What happened.** After the machine's date had been ahead, the log kept erased data, and the status said nothing.

**The cause.** A segment with a future time had the age zero until that time, and all later ones waited behind it.

**The fix.** Such a file counts its age from when it was opened. The first fix gave it the present time, but a start under a clock that is behind would then have made the whole log look old.

**The test** is `a_segment_from_the_future_ages_from_now_on`.

**The cost.** A restart begins that count again.
