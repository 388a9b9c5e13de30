# Bug 2480: a query waits for another project's large entry

**How it showed.** After both fixes of [bug 2281](bug-2281-a-query-waits-for-another-projects-new-group.md), queries without an ancestor still got `UNAVAILABLE` in the check's calm spell, also at the rate of `make test-check`.

**The cause.** Those fixes supposed that a majority can always tell whose a new group is. But only a *released* entry told that. On busy cores, an entry of megabytes takes seconds to get so far.
In a trace, nodes gave up on a group over 700 times. Its slot was never released there, and in over a third of the cases the entry had not even arrived.

**The fix.** Ahead of its vote on a large entry, the leader names the group's project in the stream. Each partition remembers the last thousand or two. A group's project never changes, so it does not matter whether the entry is chosen.
To look at unreleased entries too would have needed no message, but does nothing where the entry has not arrived. A field in every vote would have cost ordinary writes a byte.

| `quorate-check --rate 500 --calm 95s --seed 983147972`, four shared cores, one run each | Waits in vain for a new group |
|---|---|
| Without the fix | over 170 |
| With it | 0 |

**The test** is the script `basics/a_query_does_not_wait_for_another_projects_large_entry`.
