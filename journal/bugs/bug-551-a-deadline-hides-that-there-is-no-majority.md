# Bug 551: a deadline hides that there is no majority

**How it showed.** On a busy machine, two tests of large commits with three regions dark were told only that "the request's deadline passed". Their client had set no deadline.

**What caused it.** A commit on a connection that is half a second behind [has less than 4.5 s](bug-134-a-paused-node-executes-a-call-that-timed-out.md). The router took any shorter time for the client's own choice, and
then did not say which regions were silent.

**How it was fixed.** A search that ends while no majority answers says so, whichever limit has ended it.

**Which test shows it.** `with_three_dark_a_commit_that_has_little_time_is_told_that_there_is_no_majority`. The two tests that failed are unchanged.

**What the fix cost.** Nothing. Such a call may now get `UNAVAILABLE` in place of `DEADLINE_EXCEEDED`, but not if it is a commit without an id that may still apply.
