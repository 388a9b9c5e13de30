# Bug 4000: a refused lookup leaves its transaction a stale snapshot

**Who found it.** An independent test of reads and transactions, at `729cc945`.

**How it showed.** A transaction's first lookup was refused as too large, and the program asked for less. That answer missed a transaction over two groups which had been acknowledged before this one began.

**The cause.** A read waited for an intent only if its reply said that the group was unfinished. The reply for a lookup without room said nothing, but its view was kept, and later reads of a kept view look for no intents.

**The fix.** A read whose view is kept asks the view itself, whatever has become of its reply. The reply for a lookup without room also tells the truth now, so no lookup is refused for entities that an acknowledged commit has shrunk.

**The test.** `spanning::a_lookup_that_is_refused_as_too_large_leaves_its_transaction_a_current_snapshot`.

**The cost.** A transaction's first read of a group looks at the group's head once more, in memory.
