# Bug 6871: nothing expires in a group that was empty when the policy was set

**Who found it.** [An independent test](../testing/expiry-indexes-and-the-feed.md). A group had a kind with an index for all projects, and was emptied. Then the policy was set, and an expired entity was written. It stayed, while one in a new group went.
The sweep tells a group's project by its first entity, so it gave the empty group no index of a project. A later write adds a kind's indexes only if the group has none of that kind.

**The fix.** While any project has indexes of its own, the sweep drops all of an empty group's. Its next write then adds them all. Looking for missing ones at each insert would have cost every write a search of the catalog.

**The test** is `a_group_that_was_empty_when_the_policy_was_set_gets_its_index`.
