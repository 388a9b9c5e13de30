# Bug 3071: one lost group fails its project's export

**This bug is open.**

**Who found it.** [An operator's review](../testing/an-operators-review.md).

**How it showed.** One bad block lost one group under `serve`, and the export of its project failed. In the test, none of twenty sound groups is written.

**The cause.** An export must not silently omit a group, and has no way to pass over one and name it.

**What is left.** No fix has been tried yet. It needs the same as [bug 3859](bug-3859-one-lost-group-stops-every-projects-queries.md).

**The test** is `known_issue_3071_an_export_has_the_groups_beside_a_lost_one`, which is expected to fail.
