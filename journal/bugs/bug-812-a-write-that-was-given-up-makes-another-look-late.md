# Bug 812: a write that a salvage has given up makes another look late

The fault was in the simulator's check.

**How it showed.** Seed 82019891 shook the script `recovery/a_lost_disk_does_not_bring_back_what_was_given_up`, and ended with "late write".

**The cause.** Two regions that were cut off had voted for a write in slot 2. The other three filled slots 2 to 4, the last with a write that was sent after the first one's deadline, and then lost their disks.
The salvage gave up those slots, and finished the first write in slot 2. The log that remained had no later write before it, so it had undone nothing. But the check still remembered when the write of slot 4 had been sent.

**The fix.** The check keeps that time for each slot, and a salvage cuts it back with the log. A write that is kept, or that comes back after the salvage, counts as it did before.

**The test** is the script `recovery/a_write_that_was_given_up_makes_no_other_late`, which ends with "late write" without the change.

**The cost.** None. The system has not changed.
