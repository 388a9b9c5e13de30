# Bug 5285: an entity that has outgrown a mutation cannot be put back

**Found by** an independent test of the operator's tools.

**How it showed.** An entity grew by masked commits to 40,000 embedded entities, in 0.6 MB. It was exported and backed up, but `import` and `restore --group` failed for good, named no key, and left out its whole batch.

**The cause.** One mutation takes at most 64 MiB once decoded. The result of masks and transforms is not held to that.

**The fix.** The writer splits a batch at that refusal, down to the entity. It then sends that in one transaction: an upsert with some properties, and masked ones with the others. A conflict with its base version fails all of them.

**This bug is open in part.** If a single property is too heavy, the command writes all other entities, names that key, and fails. A restore of the whole cluster has it.
An embedded entity could be sent by deeper paths. An array can grow only by `appendMissingElements`, which would silently drop the equal elements of a file that was edited. Neither has been built.

**The test.** `an_entity_that_has_outgrown_a_mutation_comes_back`. `known_issue_5285_a_property_that_has_outgrown_a_mutation_comes_back` is expected to fail.

**The cost.** None for other entities.
