# Bug 567: a missing entity has a false conflict

**How it showed.** A lookup finds an entity missing, and gives the version of its snapshot. Another entity of the group is then deleted. A mutation with that `base_version` is reported as a conflict,
although its entity has been missing throughout. Nothing wrong is written.

**The cause.** A deleted entity leaves no row. The group's head has only the version of its last deletion, so a replica cannot tell whether this entity came and went meanwhile.

**Why it is open.** A `base_version` may be of any age. An exact answer therefore needs a record of every key that was ever deleted, for good, and deleting would then never free all of its space.
Without that record a replica must err one way or the other. The other way would apply a mutation although its entity has changed, which is worse. A bounded record would only make it rarer.

An independent review checked this argument, and looked at two ways around it. The record of recent changes could decide some cases, but it keeps slots instead of versions, and may forget after five minutes.
And a refusal of the doubtful case would be no more true than the conflict, which writes nothing either. It would also hit every true conflict with a deleted entity, since the two look the same.

A program can read again and repeat the mutation. A `base_version` of 0, or an insert, asks only that the entity is missing now, and has no false conflicts.

**The test** is `known_issue_567_the_version_of_a_missing_entity_outlasts_the_deletion_of_another`, which is expected to fail.
