# Bug 3094: Java repeats a commit after its own time-out

**This bug is open.** It is fixed in part.

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Java sends a commit without an id again after a time-out of its own, and it applies twice. At a node that takes a short time-out over HTTP. Through a gateway it takes a client over gRPC that is paused from before the answer until its deadline.

**The cause.** The copy looks like a new commit, and in the second case the server has seen its answer delivered. These are what remains of bugs [1520](bug-1520-java-sends-a-commit-in-doubt-again.md) and [1843](bug-1843-java-gives-up-as-the-answer-comes.md).

**The fix of a part.** A node notes each commit without an id whose Java client has hung up, or has passed its deadline, before the answer was made. For two minutes it answers Java's equal commits as being in doubt (`given_up.rs`).
A copy can overtake the hang-up on another worker, so it also asks the kernel about the sockets of equal commits in progress.
Following each answer until it has been read, as a gateway does, lost. Nodes stand behind balancers, which reset idle connections (bug 4057).

**The tests** are `a_node_refuses_javas_copy_of_a_commit_that_it_had_not_answered`, and the one in `given_up.rs`.
The first once failed by its own fault: it spent all tries of its last read before a message from another region could have arrived. It now waits for the majority, and asserts the same.

**The cost.** After one Java program has timed out or died in a commit, all Java programs' equal commits outside transactions get `UNKNOWN` at that node for two minutes. Each such commit of Java's is hashed once more.

**What is left.** At a node, it takes a time-out below 18 s, and a copy that reaches another node or a restarted one, or an answer that was on its way. No server can see the case through a gateway.
The test is `known_issue_3094_javas_copy_does_not_apply_at_another_node`, which is expected to fail.

## Nodes refuse these commits by default

From version 14, [a cluster's node refuses them](../transactions/libraries-that-repeat-commits-use-a-gateway.md) unless they come through a gateway. A direct caller meets this bug only with `allow_repeatable_commits`, or at `quorate serve`.
The test of the refusal is `a_node_refuses_exactly_the_commits_that_their_library_may_repeat_and_a_gateway_takes_them`. The tests that are expected to fail stay, for what is left.
