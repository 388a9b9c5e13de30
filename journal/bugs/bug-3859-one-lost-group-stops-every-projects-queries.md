# Bug 3859: one lost group stops every project's queries

**This bug is open.**

**Who found it.** An independent test of recovery, at `729cc945`.

**How it showed.** One bad block lost one group under `serve`. Every query without an ancestor then got `UNAVAILABLE`, in every project, also after a restart. Deleting the lost entity failed too.

**The cause.** By reading, such a query needs every unsettled group of a shard to be current, and a damaged one declines the whole shard.

**What is left.** No fix has been tried yet. Other projects could pass over the group if its project were kept apart from its rows, and an operator needs a command that gives it up. Its own project's queries must not silently omit it.

**The test** is `known_issue_3859_a_lost_group_does_not_stop_another_projects_queries`, which is expected to fail.
