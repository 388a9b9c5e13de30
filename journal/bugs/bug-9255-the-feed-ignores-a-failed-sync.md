# Bug 9255: the feed ignores a failed sync

**Found by** an independent test of the operator's tools.

**What happened.** `quorate feed` saved its position although its output could not be synced, so those changes never came again.

**The cause.** It dropped every error of the sync, because a pipe cannot be synced.

**The fix.** It drops only `EINVAL`, which is what pipes, sockets and terminals give. After any other error it fails before it saves the position.

**The test** is `only_an_output_that_is_no_file_may_fail_its_sync`.

**The cost.** None.
