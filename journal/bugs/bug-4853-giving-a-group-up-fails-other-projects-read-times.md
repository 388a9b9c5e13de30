# Bug 4853: giving a group up fails other projects' read times

**Found by** an independent test of the repair of lost groups.

**How it showed.** After `diverged give-up`, another project's query without an ancestor at an earlier `read_time` got `FAILED_PRECONDITION`.

**The cause.** The group had no entity and no log to tell whose it was, and no earlier state.

**The fix.** That of [bug 4231](bug-4231-an-emptied-group-without-its-log-fails-a-read-time.md): the query asks for the group's stored owner. What remains of that bug holds here too.

**The test.** `giving_a_group_up_fails_only_its_own_projects_queries_of_the_past`.

**The cost.** As there.
