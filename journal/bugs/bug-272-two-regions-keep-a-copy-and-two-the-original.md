# Bug 272: two regions kept a copy, and two the original

**How it showed.** An empty machine was started under a running node's name while two of its links were down. Neither process was ever stopped, and
three healthy regions later could not write.

**The cause.** It took three regions to stop a process, and each was refused by two.

**The fix.** A process that is in good standing nowhere stands by as soon as two regions refuse it, since it could never recover. If both do, one
returns as in bug 253.

**The test.** `a_copy_that_only_two_regions_have_taken_stands_by`.

**The cost.** Nothing.
