# Bug 3451: a broken connection applies a commit twice

**Who found it.** An independent test of the gateway.

**How it showed.** The connection of Go or ndb to a running gateway broke before a commit's answer, and the library's copy applied again.

**The cause.** A gateway that had not crashed expected copies only from Java.

**The fix.** It expects one from Go, ndb and Java until the client has shown that it has the answer, or Go or ndb has cancelled the call. [Knowing that an answer was read](../transactions/knowing-that-an-answer-was-read.md) has the rule, and what it cannot see.

**The test** is `a_copy_after_a_broken_connection_does_not_apply_even_if_it_overtakes_the_news`. `equal_commits_apply_side_by_side_and_after_their_programs_own_cancellation` guards against needless refusals.

**The cost.** An equal commit is refused for two minutes after an answer was lost, also if its program was killed. That entry has the cost in speed.
