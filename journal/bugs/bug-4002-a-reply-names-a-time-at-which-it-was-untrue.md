# Bug 4002: a transaction's reply names a time at which it was untrue

**Who found it.** An independent test of reads and transactions, at `729cc945`.

**How it showed.** A read-only transaction over two groups read one of them again, 23 s after that had been written. It rightly got the old state, but with a `read_time` after the write.

**The cause.** A reply's time must allow for the age of its state. Only the path for one group passed the transaction's age.

**The fix.** `Call::time_of` takes that age from the call itself, so no path can leave it out. A query without an ancestor has its own time, which promises no repeatable reply.

**The test.** `spanning::a_reply_from_a_kept_snapshot_names_a_time_before_the_next_write`.

**The cost.** None.
