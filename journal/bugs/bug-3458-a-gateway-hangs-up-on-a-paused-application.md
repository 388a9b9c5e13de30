# Bug 3458: a gateway hangs up on a paused application

**Who found it.** An independent test of the gateway.

**How it showed.** An application stood still for 8 s with 90 MB of replies due. The gateway closed its connection, and a commit applied twice.

**The cause.** A connection that sits on memory is closed. A commit protected it only until its answer was made, and no copy was expected afterwards.

**The fix.** A connection with an unread answer to such a commit stays open. Its reads whose replies wait are refused instead, which frees the memory, and their libraries repeat them. So the program gets its commit's true result, however long it has stood still. Only expecting a copy would have lasted for two minutes.

**The test** is `an_application_that_stands_still_with_large_replies_due_gets_the_answer_to_its_commit`.

**The cost.** None beyond that of [bug 3451](bug-3451-a-broken-connection-applies-a-commit-twice.md).
