# Bug 10900: libcurl repeats a commit over HTTP/2

**Found by** an independent test of the rules for repeated commits and deferred keys.

**How it showed.** At a node with TLS, one broken connection made `curl` store an entity twice. So it did over HTTP/1.1 after a `GET /readyz`.

**The cause.** A node ended an unknown caller's connection only over HTTP/1.1, and only after a call of the API. With TLS, libcurl chooses HTTP/2.

**The fix.** The node ends the connection after any reply but one of gRPC, or one of the console to a browser.

**The test** is `a_node_refuses_exactly_the_commits_that_their_library_may_repeat_and_a_gateway_takes_them`.

**The cost.** Such callers, and scrapers of metrics, pay a handshake for each request. Requests that share a connection before its end is announced can still be repeated.
