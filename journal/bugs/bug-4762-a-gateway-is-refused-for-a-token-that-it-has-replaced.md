# Bug 4762: a gateway is refused for a token that it has replaced

**Found by** an independent test of the tools for operators.

**How it showed.** A script replaced a gateway's token file, and revoked the old token at once. About 70 calls got `UNAUTHENTICATED`.

**The cause.** The gateway read the file once a second, and passed a node's refusal on.

**The fix.** After such a refusal it reads the file, and sends the call again if the token has changed and the call has done nothing.

**The test.** `no_call_is_refused_for_a_token_that_was_replaced_before_it_was_revoked`.

**The cost.** Each call that is refused for its token reads the file.
