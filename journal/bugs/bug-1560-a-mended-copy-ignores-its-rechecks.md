# Bug 1560: a mended copy ignores its rechecks for ever

**Found by** seed 1006288 with three regions, the only failure in the first 150,000. A group answered nothing, although two
of three replicas had the same right copy. No answer was wrong.

**Cause.** A replica loaded its copy while that was damaged, and so knew nothing of how it came to be. The disk then mended
the copy, and an apply was reported before the disk's account of it. In that case the replica assumes the worst: that all
slots before the apply were installed, here 57. The disk had passed over no entry, and went on naming an earlier slot.
`on_rechecked` took a recheck for one of this copy only if both named the same slot. So it threw each away and began another.

This can happen with any number of regions. It shows only if the replica is needed as the second execution, which takes fewer
faults with three.

**Fix.** A recheck counts if the disk's slot is no later than the assumed one. The comparison is there for an install that
runs beside the recheck. If the recheck came first, its slot is no later than the installed head, since no head falls. Its
digest must then be that of the present copy, as before, and equal digests mean equal histories.

**Test.** The script `confirm/a_mended_copy_can_be_rechecked`. Without the fix its last write is unavailable.
