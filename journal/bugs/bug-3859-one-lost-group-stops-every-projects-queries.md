# Bug 3859: one lost group stops every project's queries

**Who found it.** An independent test of recovery, at `729cc945`.

**How it showed.** One bad block lost one group under `serve`. Every query without an ancestor then got `UNAVAILABLE`, in every project, also after a restart. Deleting the lost entity failed too.

**The cause.** Such a query needs every unsettled group of a shard, unless that group's rows show it to be another project's. A damaged group shows no rows.

**The fix.** A checkpoint stores a hash of each group's project and namespace beside its state, which a bad block among the rows does not touch. Queries, transactions' checks and scans of other namespaces pass over the group. Its own are refused until an operator [gives the group up](../membership/giving-a-lost-group-up.md).

**The second fix.** The hidden groups of transactions never have an entity, and are in every shard. A group now also gets its project from its entries: from a write of entities, or from a referral, which goes only to its own project's groups.
A cancellation does not count, since it may be charged to any project. The groups of the map and of ids belong to no project. Queries and scans ask for the owner of a readable, stopped group too.

**What is left.** A store knows no owner of a group that has had only cancellations, that it has copied while it was empty, or that has been neither written nor read by `quorate verify` since version 12. Any entity that can still be read first then stands in. Without one, the group holds up every project's queries until it is given up.
A row with the project would reach every copy, but is a new rule for applying, and would not reach the groups of version 12. It was not tried.

**The tests.** `a_lost_group_stops_only_its_own_projects_queries` and `a_stopped_group_without_entities_holds_up_no_other_project`. `known_issue_3859_a_stopped_group_that_was_copied_without_entities_holds_up_no_other_project` is expected to fail.

**The cost.** Up to 11 bytes for each group, which version 12 ignores. A checkpoint hashes one key for each changed group, or reads its old value if no entity has changed. An apply decodes one referral for each group and checkpoint,
and a query looks up the owner of each group that lags. None of that was measured.
