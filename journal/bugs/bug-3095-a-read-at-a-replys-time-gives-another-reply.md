# Bug 3095: a read at a reply's time gives another reply

**Found by** reading the documents, which admit it.

**How it showed.** A query without an ancestor showed more at its own reply's `read_time`.

**The cause.** That time is stamped after the query, and commits with earlier stamps may be under way.

**The fix.** From version 13, a reply's time is one at which all its states are known to hold: a version, or a time that is closed. A single node still relies on its own clock for that. Bug 4601 remains.

**The test.** `every_reply_shows_all_of_a_transaction_or_none_and_repeats_at_its_time`.

**The cost.** That of bugs 3053 and 3501.
