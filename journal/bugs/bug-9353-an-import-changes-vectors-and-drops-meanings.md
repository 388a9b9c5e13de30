# Bug 9353: an import changes vectors and drops two meanings

**Who found it.** An independent comparison with what Google's exports and S3's library really do.

**How it showed.** A vector got its meaning and its exclusion on each element, where the API has them on the array. An unindexed short blob lost meaning 16, and a point without a meaning lacked 23. `Commit` refused Datastore's form of a vector.

**The cause.** The conversion knew none of the three, and no array could be excluded from indexes.

**The fix.** The conversion follows the API, and an array with meaning 31 may be excluded. That needs no format: values are checked only before they are proposed, and every release leaves an excluded value out of its indexes, whatever it holds. A node of the release before still refuses to take such a commit from a client.

**The test** is `each_type_of_value_becomes_what_the_api_shows`, with `an_entity_that_cannot_be_stored_is_named_and_all_others_are_imported`.
