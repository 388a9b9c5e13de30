# Bug 594: an installed state loses its confirmation

**How it showed.** In the simulator, three disks were replaced in turn. A group was then written once, and all nodes were killed before they had saved that the write was confirmed.
When the two regions with the older disks were lost, the group gave no answers, although all five had executed that write and no log was trimmed.

**The cause.** A saved confirmation counted only if it was of the head, or of a slot after the last install. One of the installed slot itself might have been an earlier copy's, so it was dropped
once the group had moved on. The three then lacked two executions of the slots before their installs, which is [bug 501](bug-501-a-group-waits-for-a-second-execution.md).

**The fix.** In that case a load looks up the digest of the installed state in the log, and keeps the confirmation if it is the same. Once that entry has been trimmed, the confirmation is still dropped.

**The test** is the script `confirm/an_installed_state_stays_confirmed`.

**The cost** is one read of the log when such a group is loaded.
