# Bug 4172: one lost program blocks all equal commits

**Who found it.** An independent test of the fixes of bugs 3451 and 3454.

**How it showed.** A Go program was killed or paused with a commit under way, or exited after its own time-out. Other programs' equal commits were refused, even Python's, which sends no copies.

**The cause.** The fix of bug 3451 expected the copy from anybody, and for two minutes.

**The fix.** A copy is expected only from the library that has lost the answer, and from Go only until the call's deadline. While a program is silent, an equal commit on a connection that is older than its call waits for 2 s, and is then sent.

**The test** is `a_silent_or_lost_program_blocks_only_the_equal_commits_that_could_be_its_copies`, with `an_echo_is_expected_until_the_latest_end_of_the_calls_that_were_given_up`.

**The cost.** Two more look-ups in the list's index for each commit. A killed program still blocks the equal commits of its own library, and a paused one those on new connections, since either could be its copy.
