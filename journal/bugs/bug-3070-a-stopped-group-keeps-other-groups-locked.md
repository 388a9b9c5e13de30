# Bug 3070: a stopped group keeps other groups locked

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** The replicas of a transaction's first group came to differ as they applied it, and that group stopped. A write to its second group then got `UNAVAILABLE`.

**The cause.** Only the first group's log says whether the transaction has committed, so no lock can safely be released without it.

**What was considered.** Releasing the lock by a time-out would abort a transaction that the chosen copy may have committed, and so split it. Reading the decision from the stopped group's log needs its execution, which is what is in doubt. So the locks end when an operator chooses a copy, or now [gives the group up](../membership/giving-a-lost-group-up.md). Before, a lost group kept them for good.
No fix has been built. Asking all of the stopped group's copies would free the locks where they agree on the decision, but needs a new message and every region.

**The tests.** `known_issue_3070_a_stopped_group_keeps_no_other_locked`, which is expected to fail.
