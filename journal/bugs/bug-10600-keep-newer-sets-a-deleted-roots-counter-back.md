# Bug 10600: `restore --keep-newer` sets a deleted root's counter back

**Who found it.** An independent test of numbers beside restores.

**How it showed.** A group's root was deleted after further deliveries. `--keep-newer` brought it back with its old counter, beside the newer messages, and the next deliveries got their numbers again.

**The cause.** Every deleted entity came back as it was at `--time`.

**The fix.** If newer entities are kept, a deleted root comes back as it last was. The group says when it was deleted, and the backup has the state before that. No program needs to tell us which properties are counters.

If the group has forgotten the deletion, or the backup lacks that moment, the root comes back as before, and the command says so. A refusal there would leave the deleted mail without a way back. If a delivery has made the root anew since its deletion, the numbers have begun again before any restore, and this does not undo that.

**The test** is `a_root_that_comes_back_beside_newer_entities_gives_no_number_twice`.

**The cost.** In that case the command waits for the backup, and reads the group once more.
