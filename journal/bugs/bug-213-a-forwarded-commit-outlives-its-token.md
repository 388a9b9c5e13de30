# Bug 213: a forwarded commit outlives its token

**How it showed.** A commit was written more than twenty seconds after every node had confirmed its token's revocation.

**The cause.** A call that was passed to its transaction's home arrived there without its token, so nothing was checked after the home's queues.

**The fix.** The call carries the token's hash, and the home checks it wherever it would for a client of its own.

**The test.** `the_home_of_a_transaction_checks_the_token_of_a_commit_that_is_passed_to_it`.

**The cost.** A home whose list of tokens no majority has confirmed refuses such calls, even if the node that passes them on has a confirmed list.
