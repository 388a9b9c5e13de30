# Bug 4451: one project's guards abort another's transactions

**Who found it.** An independent test of guards suspected it, and the test below showed it at `729cc945`.

**How it showed.** One project began 260 transactions with a query without an ancestor. Another project's one transaction was then aborted, although nothing had been written.

**The cause.** A node dropped the oldest of its 256 guards, whoever it belonged to. The sessions of long queries, and the limit on their states, worked alike.

**The fix.** The project that holds most loses its oldest.

**The test.** `global_queries::checks::a_project_with_too_many_guards_loses_only_its_own_and_is_told_of_no_rival`.

**The cost.** None.
