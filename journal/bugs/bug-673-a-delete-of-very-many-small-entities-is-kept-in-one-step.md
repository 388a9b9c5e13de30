# Bug 673: a delete of very many small entities is kept in one step

**How it showed.** An independent review of the fix for [bug 670](bug-670-a-commit-that-replaces-very-much-cannot-be-rechecked.md) found it by reading, and a test of the store showed it.
An entry that deleted 15,000 entities of 3,500 bytes left a step of 55 MB. The limits on a commit allow about ten times that. Every replica holds a step in memory several times over,
and adds it to the changes that wait for a checkpoint in one write, whatever `cache_mib` is. A recheck also holds all of it.

**The cause.** The fix for bug 670 removed the limit of 32 MiB on a step, but wrote only entities of over 4 KiB ahead in pieces. Smaller ones stayed in the step, however many there were.

**The fix.** Once a step holds 4 MiB of entities, each further one of over 128 bytes gets an undo row of its own, and those are written ahead in pieces like the large ones.
A write may delete correspondingly more undo rows, so that a busy group still deletes more than it adds. The format is the same.

**The test** is `a_step_does_not_hold_all_of_very_many_small_entities`, in `crates/storage/tests/store/rechecks.rs`.

**The cost.** An entry that replaces over 4 MiB of small entities writes one more key for each further one, and deletes it later. Beyond about 20 MiB it is executed twice. The cost in speed has not been measured.
