# Bug 9207: one abandoned lookup fails all like it for a minute

**Found by** an independent test of the clients.

**How it showed.** After one abandoned lookup and one transaction, every lookup of the same keys was refused at its second request.

**The cause.** All of them deferred the same keys, so each was checked against the abandoned one's note.

**The fix.** A lookup that has shown other states defers another list. See [the entry on guessed notes](../transactions/a-guessed-note-only-refuses.md).

**The test** is `an_unfinished_lookup_neither_fails_later_ones_nor_loses_its_own_note`.

**The cost.** Such a reply may defer up to three groups that it had room for.

**What is left.** A reply that shows one group and defers one key has only one form.
