# Bug 503: a transaction changes before it is executed

**How it showed.** A transaction waits in memory at its client's node and at the leader, for seconds if there is no majority. A bit that flipped in it there went to every replica,
and all five executed the changed write alike, so no digest differed. A test that flips each bit of a transaction in turn showed such copies being decided.

**The cause.** Connections and the vote log have checksums, but each made its own from whatever was in memory at the time.

**The fix.** A transaction gets a checksum of its id and its body when it is made, and every execution checks that. A copy that fails is postponed, like one that
its entry had no room for. It gets no outcome, because a sound copy may have committed already. Its client gets `UNAVAILABLE` unless another copy gets through.

**The test** is `a_transaction_that_has_changed_since_it_was_made_decides_nothing`.

**The cost** is eight bytes and one hash for each transaction at each replica. The format of a transaction has changed. Since the fix of [bug 1015](bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md) a changed copy is no longer proposed.
