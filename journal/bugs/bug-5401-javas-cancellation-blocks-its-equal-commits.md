# Bug 5401: Java's cancellation blocks its equal commits

**This bug is open.**

**Who found it.** A reading of the gateway, during an independent test of the clients.

**How it showed.** A client in Java's name cancelled a commit outside a transaction, over gRPC. The gateway answered its next equal commit with `UNKNOWN`, as it does for two minutes. Java's own gRPC transport was not tried, and its default, HTTP, is not affected.

**The cause.** Java ends a call that has timed out with the same frame as one that its program has cancelled, and sends the first kind again.

**Why it stays.** Only the time could tell them apart: a cancellation that comes long before the call's deadline is probably the program's. But that deadline is relative, and is worked out before the request is written.
If the program is paused, or a proxy holds the request up, a time-out comes just as early, and the gateway receives the same bytes at the same times. It would then apply that commit twice. So a needless doubt would become a wrong answer.

**The test** is `known_issue_5401_javas_equal_commit_applies_after_its_own_cancellation_over_grpc`, which is expected to fail.
