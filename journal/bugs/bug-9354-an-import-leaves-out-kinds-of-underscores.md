# Bug 9354: an import leaves out the kinds `__` and `___`

**Who found it.** An independent comparison with what Google's exports and S3's library really do.

**How it showed.** The import counted them among Datastore's own kinds, and succeeded.

**The cause.** Its test let the two pairs of underscores overlap.

**The fix.** It uses the test that `Commit` uses.

**The test** is `an_entity_that_cannot_be_stored_is_named_and_all_others_are_imported`.
