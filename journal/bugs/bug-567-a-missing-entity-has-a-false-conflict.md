# Bug 567: a missing entity has a false conflict

**How it showed.** A lookup finds an entity missing, and gives the version of its snapshot. Another entity of the group is then deleted. A mutation with that `base_version` was reported as a conflict,
although its entity had been missing throughout. An independent check met this about 300 times in half an hour. The version of a group that nobody had written conflicted in the same way after the group's first commit.

**The cause.** A deleted entity left no row. The group's head had only the version of its last deletion, so a replica could not tell whether this entity had come and gone meanwhile.

**The fix.** A group keeps a replicated record of its last 2,048 deletions, each with its version and a hash of 64 bits of its key (`entity/write/deletions.rs`). For an entity that is missing now:

| The base version | The answer |
|---|---|
| Is before a deletion of this entity that the record has | A conflict, however old the version is |
| Is followed by no deletion of this entity, and the record shows that | The mutation applies |
| Is older than the record, which has no deletion of this entity | The commit gets `INVALID_ARGUMENT` ([bug 832](bug-832-a-version-that-is-too-old-is-told-to-retry.md)), writes nothing, and says that the version is too old |
| Is later than the group's version, or earlier than its first commit without being the version of an unwritten group | A conflict, since the group never had that version |

The record lies in ordinary rows, so checksums, undo rows, transfers and backups treat it like any other. The pages that a commit writes count in its slot's digest.

**Why the third case is an error.** Let one commit write some of a million keys, and let all be deleted later. Its version is both that of the written entities and that which a lookup gives for the others.
To answer for each key takes a bit for each, for good. A conflict would be false for some keys, and to apply the mutation would be false for the rest. So a true conflict whose deletion has been forgotten also gets the error.

**What we did not choose.** The record of recent changes counts in slots, is pushed out by writes that delete nothing, and forgets after five minutes. A list in the head would be rewritten by every commit.
A version for missing entities that no entity could have would keep old true conflicts apart, but the API defines it as the snapshot's version.

**The tests** are `the_version_of_a_missing_entity_outlasts_the_deletion_of_another`, which was expected to fail, and the four that were added with it. An independent review saw all five fail without the fix.
`the_base_version_of_a_missing_entity_gets_the_true_answer_or_is_refused_for_its_age` compares every answer with a complete history.
Four short runs of the independent check, with 4,086 conditions, had no false conflict, where the earlier rate would have given about thirty.

**The cost.** The store has a new kind of row, and slots that delete have other digests. A commit that deletes reads and writes one more row of up to 270 bytes, and one more for every 16 deletions.
Other commits write no more than before, except that the store writes the rows of a group of up to 3 KB together. A group keeps 16 bytes for each of its last 2,048 deletions, at most 35 KB, also once it is empty, which adds to
[known issue 46](bug-46-deleted-groups-stay-for-good.md). A group that never deletes stores nothing more. Checking an old version reads at most 129 rows, once in each commit.
Two keys of one group with the same hash would share their conflicts, which for each check has a chance of under one in 10^15. That holds for chosen keys only since [bug 833](bug-833-chosen-keys-share-their-conflicts.md).
