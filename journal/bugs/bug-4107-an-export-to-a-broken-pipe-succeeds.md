# Bug 4107: an export to a named pipe that breaks succeeds

**Who found it.** An independent test of the operator's commands.

**How it showed.** The reader of `--output` died after 4 of 100 entities, and the export exited with 0.

**The cause.** Every broken pipe was excused, as that of `quorate export | head` is.

**The fix.** It is excused only without `--output`.

**The test** is `an_export_fails_if_the_pipe_that_it_was_given_breaks`.
