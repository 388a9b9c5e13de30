# Bug 9350: PHP 2 over HTTP applies a commit twice

**Found by** an independent comparison with the real libraries.

**How it showed.** A node was killed behind a TCP balancer, and one commit took two numbers.

**The cause.** The table of libraries went by a client's own retry settings. But libcurl, beneath PHP's client, repeats a request whose reused connection closes without an answer.

**The fix.** A node refuses the plain commits of PHP unless they come over gRPC. It closes the HTTP/1.1 connections of unknown callers after each reply. See [Any request may come twice](../transactions/any-request-may-come-twice.md).

**The test** is `a_node_refuses_exactly_the_commits_that_their_library_may_repeat_and_a_gateway_takes_them`.

**The cost.** PHP over HTTP needs a gateway. An unknown caller over HTTP/1.1 pays a handshake for each call at a node.
