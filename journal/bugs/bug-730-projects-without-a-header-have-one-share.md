# Bug 730: projects whose clients send no routing header have one share of the memory for replies

**How it showed.** In a run of `make test-floods` after the fix of bug 548, two calls of 200 kB by the innocent project were refused with `connection/bytes`.

**The cause.** A gRPC call was billed to the project in its header `x-goog-request-params`, or else to its token's. With neither, it was billed to one account that all such calls share.
The test's clients send no such header, so the hostile project's unread replies could use up the other's share. The official clients do send it.

**The fix.** Once such a call's request has arrived, the call is billed to the project that the request names, if its token allows that. Requests that are still arriving share the one account as before.

**The test** is `unread_replies_count_against_the_project_that_their_requests_name`.

**The cost.** The outermost fields of such a request are scanned twice.
