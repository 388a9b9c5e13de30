# Bug 9351: one far date stops the import of a whole export

**Who found it.** An independent comparison with what Google's exports and S3's library really do.

**How it showed.** One date beyond the year 9999, as programs use for "never", made the import refuse all 100 users.

**The cause.** Every integer with meaning 7 became a timestamp, and any entity that failed the check failed the export, which nobody can edit.

**The fix.** Such a date stays an integer with meaning 7, and bytes with meaning 19 that are no entity stay a blob. An entity that still cannot be stored is named, all others are written, and the command then fails. That holds only for a record whose key can be read, in an export whose checksums and counts are sound. A file of JSON lines can be edited, so it is still taken whole or not at all.

**The test** is `an_entity_that_cannot_be_stored_is_named_and_all_others_are_imported`, with `each_type_of_value_becomes_what_the_api_shows`.
