# Bug 5732: an erasure is refused for a group that it has not used

**Who found it.** An independent test of erasures.

**How it showed.** A transaction read its group's keys and version, deleted the entities and ordered the erasure. It was told that it must use no other group, and had used none.

**The cause.** A transaction that has queried `__entity_group__` commits by locks, even in one group. An intent stores only entities and letters, so it would lose the order.

**The fix.** Only the words have changed: the error and the manual now name this case too. The transaction is still refused, and loses nothing. The query is needless there, since the log refuses to erase a group that has an entity.

**The test** is `an_erasure_after_a_query_of_the_groups_version_is_told_the_true_reason`.
