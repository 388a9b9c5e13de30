# Bug 3107: a gateway commits an empty transaction in any project

**This bug is open.**

**Who found it.** [A review by applications](../testing/a-review-by-applications.md).

**How it showed.** At a gateway whose token was for one project, a transaction that neither read nor wrote succeeded in another. Nothing leaks, and nothing is written.

**The cause.** Only nodes check a token's rights, and the gateway asks none for such a transaction.

**What is left.** No fix has been tried yet.

**The test** is `known_issue_3107_a_gateway_refuses_an_empty_transaction_in_another_project`, which is expected to fail.
