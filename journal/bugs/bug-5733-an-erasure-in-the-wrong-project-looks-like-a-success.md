# Bug 5733: an erasure in the wrong project looks like a success

**Who found it.** An independent test of erasures.

**How it showed.** `quorate erase User/ada` said "erased User/ada, and deleted 0 entities", while the user was whole in another project. Without `--project` the command looks in `demo`, and its output named no project.

**The fix.** When it has found no entity, the command names the project, the database and the namespace in which it has looked. It still succeeds, because running it again after an interruption, or after a program has deleted the entities, is its proper use.
Failing only for a group that has never been written was weighed. But an erasure is itself a write, so a second mistaken run would pass.

**The test** is `an_erasure_that_finds_no_entity_says_where_it_has_looked`.
