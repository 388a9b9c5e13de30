# Bug 10856: an import says that it has all other entities of a damaged file

**Who found it.** An independent test of the fix of bug 9351. No release has had it.

**How it showed.** A block was cut out of a file that was imported by itself. The command named one entity, said that it had all others, and lacked 162 more.

**The cause.** The record that was joined across the cut had a key, so it passed for a sound entity that cannot be stored.

**The fix.** A record that cannot be decoded is skipped only if the export's counts vouch for the files. Otherwise it refuses the input. Refusing it always would let one old name that is not UTF-8 stop a whole sound export.

**The test** is `an_entity_that_cannot_be_stored_is_named_and_all_others_are_imported`.
