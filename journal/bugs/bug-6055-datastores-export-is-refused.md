# Bug 6055: Datastore's managed export cannot be imported

**Who found it.** An independent trial as a user. Google hands a database over only in that form, so there was no way in.

**The fix.** `quorate import` reads LevelDB's log format and App Engine's `EntityProto`. The libraries for that format bring a whole database with them, and it takes 60 lines. Protobuf's groups are left to prost.
A file is told from JSON lines by its seventh byte, so a pipe works too.

**What real exports taught.** Two from public repositories were imported, and neither is kept. One had 529 entities, which is the number in its metadata, and the other 203,656 in over a thousand files.
Files end in zeros up to a whole block, and some are empty. A file that is cut between two records therefore looks whole, so a folder's import compares the count with the metadata.
They had embedded entities, arrays, nulls and timestamps. Users, points, keys as values and compressed values were checked only against Google's description of the mapping.

**The tests** are `a_managed_export_is_imported_whole_or_not_at_all`, and those in `data/import/`.
