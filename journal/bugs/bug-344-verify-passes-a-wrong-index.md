# Bug 344: `verify` passes a wrong index

**How it showed.** A bit flipped in an index row. That region's query missed an entity through restarts, `quorate verify` passed, and a recovery copied the mistake.

**The cause.** Each replica builds its own indexes, so they are in no digest, and nothing compared them with the entities.

**The fix.** Index rows have [checksums](bug-128-a-flipped-bit-in-a-row-spreads-to-all-replicas.md) like all others, which catches the flipped bit. For an index that
is wrong under good checksums, `verify` has each replica derive its complete indexes from its entities (`entity/index/check.rs`). A wrong one fails the command. It is taken out of use
at once, with the group's cached answers, and is built again.

**The test** is `an_index_that_does_not_match_its_entities_is_found_and_built_again`. `a_checkpoint_does_not_store_a_row_under_a_changed_key_unnoticed` has the flipped bit.

**The cost.** For each index, `verify` reads its rows and the entities of its kind once more.
