# Bug 3070: a stopped group keeps other groups locked

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** The replicas of a transaction's first group came to differ as they applied it, and that group stopped. A write to its second group then got `UNAVAILABLE`.

**The cause.** Only the first group's log says whether the transaction has committed, so no lock can safely be released without it.

**What is left.** No fix has been tried yet. A group that is lost for good needs a command that gives it up.

**The test** is `known_issue_3070_a_stopped_group_keeps_no_other_locked`, which is expected to fail.
