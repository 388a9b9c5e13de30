# Bug 5640: Ruby's third request of a lookup leaves its transaction

**How it showed.** We read Ruby's client for bug 6400, and then ran it. A transaction looked up ten entities of 950 KB with `find_all(...).all`, a rival changed the last, and the transaction overwrote that and committed.

**The cause.** The client asks for deferred keys in the transaction once. It gives that second result no transaction, so every further request is a plain lookup, which no commit checks.

**The fix.** If the reply to Ruby's lookup in a transaction defers keys, the port asks for those itself. If that reply defers keys too, the lookup is refused at its first request (`sequels/strays.rs`). The port keeps nothing.
The second reply may still grow before Ruby asks for it. But its keys have been read in the transaction by then, so a read-write one is aborted, and a read-only one keeps its snapshot.

| Option | Why not |
|---|---|
| Note the deferred keys, and refuse the request that asks for them outside their transaction | It was built first, and needed no library's name. But the update was still lost if that request went to another node or gateway, came a minute later, or followed 1,024 other such lookups. It also refused other programs' lookups of the same keys |
| Refuse any second deferral in a transaction, from any library | It would also refuse the libraries that stay in it |
| Have the home read all deferred keys at once, so that the commit checks them | A read-only transaction has no such check |
| Put the request back in its transaction, as for a query's batch | Keys name no transaction, and rivals defer the same ones |

**The tests** are `a_lookup_that_would_leave_its_transaction_is_refused_at_its_first_request`, and one with the real client. That one failed before the first fix.

**The cost.** Ruby cannot look up more than 8 MB at a time in a transaction, and the second half of a lookup of over 4 MB is read twice.
