# Bug 3121: Java's commit without a majority gets no retryable error

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** At a node that had just been cut off, Java's commit outside a transaction got `UNKNOWN`. Promise 7 says that the error is retryable.

**The cause.** Java would send the commit again after a retryable code, and it could apply twice. So this is the price of the fix of [bug 1520](bug-1520-java-sends-a-commit-in-doubt-again.md).

**What is left.** The commit is truly in doubt, since it had left before its node knew itself to be cut off. After a retryable code, the copy could reach another node and apply, or would get `UNKNOWN` itself. So no fix is known.

**The test** is `known_issue_3121_javas_commit_without_a_majority_gets_a_retryable_error`, which is expected to fail.
