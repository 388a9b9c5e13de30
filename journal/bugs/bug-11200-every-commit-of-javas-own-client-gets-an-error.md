# Bug 11200: every commit of Java's own HTTP client gets an error

**Found by** an independent test of the fix of bug 10900. No release has had it.

**What happened.** At a node with TLS, `java.net.http.HttpClient` and httpx got an error for each commit, although it had applied.

**The cause.** The node ended every unknown caller's connection of HTTP/2 with a `GOAWAY` just before the answer. That is legal, but those libraries then drop their open streams.

**The fix.** Over HTTP/2 it does so only for callers that may be libcurl, by their `User-Agent` or for lack of one.

**The test** is `a_node_refuses_exactly_the_commits_that_their_library_may_repeat_and_a_gateway_takes_them`.

**The cost.** libcurl under another name keeps its connection, which is a case of [bug 11202](bug-11202-libcurl-repeats-a-commit-on-a-shared-connection.md).
