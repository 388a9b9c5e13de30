# Bug 9051: a snapshot lookup goes backwards after another has deferred its keys

**Found by** two independent tests, of the core and of the clients. It is also bug 9201.

**How it showed.** A lookup deferred some keys, and a transaction followed. A new snapshot lookup of those keys then showed the state from before it.

**The cause.** The port took the new lookup for the sequel, and a snapshot sequel went on in the earlier state.

**The fix.** Only a note that came in the keys may select an earlier state. See [the entry on guessed notes](../transactions/a-guessed-note-only-refuses.md).

**The test** is `a_snapshot_get_of_a_deferred_key_is_not_shown_an_earlier_state`.

**The cost.** A large `EVENTUAL` lookup from ndb, Ruby or the bare API is refused if a transaction crosses it.
