# Bug 5640: Ruby's third request of a lookup leaves its transaction

**How it showed.** We read Ruby's client for bug 6400, and then ran it. A transaction looked up ten entities of 950 KB with `find_all(...).all`, a rival changed the last, and the transaction overwrote that and committed.

**The cause.** The client asks for deferred keys in the transaction once. It gives that second result no transaction, so every further request is a plain lookup, which no commit checks.

**The fix.** A port notes the keys that it has deferred in a transaction of an unexamined library. If a lookup has had two replies, and exactly its remaining keys are then asked for without options while the transaction is open, that request gets `INVALID_ARGUMENT` (`sequels/strays.rs`).

| Option | Why not |
|---|---|
| Refuse any second deferral in a transaction | It would also refuse the libraries that stay in it |
| Have the home read the deferred keys at once, so that the commit checks them | Each request would read all the rest, so the work grows with the square |
| Put the request back in its transaction, as for a query's batch | Keys name no transaction, and rivals defer the same ones. It could be read in all of them, which was not built |

**The tests** are `a_lookup_that_has_left_its_open_transaction_is_refused`, and one with the real client. That one failed before the fix.

**The cost.** Ruby cannot look up more than 8 MB at a time in a transaction. Another program's lookup of exactly those keys, from such a library and at that moment, is refused too.

**What is left.** The update is still lost if the third request goes to another node or gateway, comes over a minute later, or after the port has noted 1,024 other such lookups.
