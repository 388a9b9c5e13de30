# Bug 5285: an entity that has outgrown a mutation cannot be put back

**Found by** an independent test of the operator's tools.

**How it showed.** An entity grew by masked commits to 40,000 embedded entities, in 0.6 MB. It was exported and backed up, but `import` and `restore --group` failed for good, named no key, and left out its whole batch.

**The cause.** One mutation takes at most 64 MiB once decoded. The result of masks and transforms is not held to that.

**The fix.** The writer splits a batch at that refusal, down to the entity. It then sends that in one transaction: an upsert with some properties, and masked ones with the others. A conflict with its base version fails all of them.

If a single property was too heavy, that did not help. From format 6, the log refuses masks and transforms that make such a property.
The first design held the whole entity to the limit. But an older export's heavy entity is imported by masks, so it would have been refused. A property that does not grow is not refused either.

An entity that had such a property before the upgrade keeps it. A node now takes an upsert of that entity from Quorate's own command line, if the caller has admin access or the node needs no tokens.
We had expected that to cost hundreds of megabytes, since the limit stands for memory. In one trial each, a node's peak rose by 12 MB for 40,000 embedded entities, and by 15 MB for 88,000 nested ones. Pieces cannot do it: the transform that appends drops equal values, and format 6 refuses the growth.

A gateway at first still refused that entity, since it checks no token. But it need not: its node makes the same check with the gateway's token, and only its own machine's programs can call it. So it now passes the command line's upsert on.

**A lesser token is still refused,** on purpose. The commands then write all other entities, name that key, and fail. The limit protects a node from its tenants, any of whom can claim to be the command line, and such an entity can take 512 MiB wherever it is decoded.

**The tests** are `an_entity_that_has_outgrown_a_mutation_comes_back`, `an_entity_with_a_property_that_has_outgrown_a_mutation_comes_back`, `an_entity_with_such_a_property_is_imported_through_a_gateway` and `masks_cannot_make_a_property_that_no_mutation_could_carry`.

The test that was expected to fail asserted that such an entity is within the limit of a mutation. No fix can make it so, and the tests of the import have replaced it.

**The cost.** One more pass over an edited entity of over 8 KiB.
