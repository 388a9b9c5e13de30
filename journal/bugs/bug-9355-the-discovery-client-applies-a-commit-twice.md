# Bug 9355: Python's discovery client applies a commit twice

**Found by** an independent comparison with the real libraries.

**How it showed.** A node was killed behind a TCP balancer, and `google-api-python-client` stored a message twice.

**The cause.** It passed for Python's usual client. It calls through httplib2, which repeats a request even on a new connection.

**The fix.** A node refuses the plain commits of every caller with `gdcl/` in its header. See [Any request may come twice](../transactions/any-request-may-come-twice.md).

**The test** is `a_node_refuses_exactly_the_commits_that_their_library_may_repeat_and_a_gateway_takes_them`, and `test_dropped_answers.py` runs the real client.

**The cost.** These clients need a gateway.
