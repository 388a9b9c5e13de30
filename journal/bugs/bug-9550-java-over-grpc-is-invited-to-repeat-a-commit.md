# Bug 9550: Java over gRPC is invited to repeat a commit

**Found by** an independent test of suspected bugs.

**How it showed.** After 12 s without a majority, an imitation of Java's client on a plain gRPC channel applied one commit twice, through a gateway and at a node.

**The cause.** On such a channel the client sends no `x-goog-api-client`. It passed for a bare caller, whose code for a doubt is `DEADLINE_EXCEEDED`, and Java's client retries that.

**The fix.** A `user-agent` of `grpc-java` beside the routing header counts as Java. For a query it does not, because Java's generated client looks the same there, and hands out its cursors. [Any request may come twice](../transactions/any-request-may-come-twice.md) has the wider rule.

**The test** is `java_without_its_name_is_told_of_a_doubt_with_a_code_that_it_does_not_retry`.

**The cost.** Such callers need a gateway to write. The real client's stub on a plain channel did not repeat a commit after a broken connection, so this may be stricter than version 2.37 needs.
