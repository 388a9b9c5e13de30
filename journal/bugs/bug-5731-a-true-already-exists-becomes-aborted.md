# Bug 5731: a true `ALREADY_EXISTS` becomes `ABORTED`

**Who found it.** An independent test of the fix of [bug 3057](bug-3057-a-commits-ids-ignore-reservations.md), which caused it. No release had it.

**How it showed.** A commit inserted an entity that existed, and another with an incomplete key, under a root with a long name. It was told that its random id was taken and that it should run again, which could never succeed.

**The cause.** The node compares the key in the refusal with the keys that it has drawn. A refusal has only a key's first 200 characters, and those were the same for both.

**The fix.** The refusal must show the whole of the drawn id. A real collision of a longer key gets `ALREADY_EXISTS` again. Telling those apart would need the mutation's place in the stored outcome, which is a new format.

**The test** is `an_insert_of_an_existing_entity_is_not_blamed_on_a_random_id_beside_it`.
