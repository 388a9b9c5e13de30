# Bug 3859: one lost group stops every project's queries

**Who found it.** An independent test of recovery, at `729cc945`.

**How it showed.** One bad block lost one group under `serve`. Every query without an ancestor then got `UNAVAILABLE`, in every project, also after a restart. Deleting the lost entity failed too.

**The cause.** Such a query needs every unsettled group of a shard, unless that group's rows show it to be another project's. A damaged group shows no rows.

**The fix.** A checkpoint stores a hash of each group's project and namespace beside its state, which a bad block among the rows does not touch. Queries, transactions' checks and scans of other namespaces pass over the group. Its own are refused until an operator [gives the group up](../membership/giving-a-lost-group-up.md).

**What is left.** A group has no stored owner if it has never had an entity, or has been neither written nor read by `quorate verify` since version 12. Any entity that can still be read first then stands in. Without one, the group holds up every project's queries until it is given up.

**The tests.** `a_lost_group_stops_only_its_own_projects_queries`. `known_issue_3859_a_stopped_group_without_entities_holds_up_no_other_project` is expected to fail.

**The cost.** Up to 11 bytes for each group, which version 12 ignores. A checkpoint hashes one key for each changed group, or reads its old value if no entity has changed. That was not measured.
