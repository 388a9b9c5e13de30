# Bug 3107: a gateway commits an empty transaction in any project

**Who found it.** [A review by applications](../testing/a-review-by-applications.md).

**How it showed.** At a gateway whose token was for one project, a transaction that neither read nor wrote succeeded in another. Nothing leaks, and nothing is written.

**The cause.** Only nodes check a token's rights, and the gateway asks none for such a transaction.

**The fix.** Before it commits nothing, or reads nothing, in a transaction that no node has seen, the gateway sends a node a lookup of no keys in that project. `BeginTransaction` and `Rollback` still ask nobody, and show nothing.

**The test** is `a_gateway_refuses_an_empty_transaction_in_another_project`.

**The cost.** Such a commit takes a round trip to the nearest node, and fails if none is in reach.
