# Bug 539: a passing read error takes a confirmation

**How it showed.** The case of [322](bug-322-a-read-error-of-a-moment-loses-a-group.md) failed again after the fix of [450](bug-450-one-replica-acknowledges-a-wrong-execution.md). Two regions were lost, and the last copy of a group
could not be read for a few milliseconds. Its mark was taken back, but the group was never served.

**What caused it.** A replica forgot how far its copy was confirmed as soon as that copy was marked as damaged. No second execution was left that could confirm it again.

**How it was fixed.** A damaged copy, which answers nothing, keeps its confirmation. Once it can be read again, the confirmation holds if the copy has that very digest in that very slot.
A copy that has passed over entries meanwhile needs a second execution like any other ([501](bug-501-a-group-waits-for-a-second-execution.md)).

**Which test shows it.** The script `damage/a_copy_that_can_be_read_again_is_still_confirmed`.

**What the fix cost.** Nothing.
