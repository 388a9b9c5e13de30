# Bug 3094: Java repeats a commit after its own time-out

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Java sends a commit without an id again after a time-out of its own, and it applies twice. At a node that takes a short time-out over HTTP. Through a gateway it takes a client over gRPC that is paused from before the answer until its deadline.

**The cause.** The copy looks like a new commit, and in the second case the server has seen its answer delivered. These are what remains of bugs [1520](bug-1520-java-sends-a-commit-in-doubt-again.md) and [1843](bug-1843-java-gives-up-as-the-answer-comes.md).

**What is left.** No fix has been tried yet. No server can see the second case.

**No test shows it.** That of bug 135 shows such a copy after a broken connection.
