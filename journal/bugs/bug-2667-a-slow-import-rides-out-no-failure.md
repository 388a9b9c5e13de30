# Bug 2667: a slow import rides out no failure

**How it showed.** Beside another project that wrote twice a second, an import of one-entity groups ran at its share, 137 groups a second. With 4,096 groups under way, each commit took about 30 s.

**The cause.** A command's 30 s of patience counted from the start of a call. So the first failure of such a commit, as at a node's restart, would have ended the import.

**The fix.** They count from the call's first failure.

**The test** is `a_call_that_has_outlasted_the_patience_is_repeated_once`.
