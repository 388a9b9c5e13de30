# Bug 5700: a get is taken for the sequel of a lookup, and is stale

**Found by** an independent test of the fix of [bug 4600](bug-4600-the-replies-of-one-read-can-show-part-of-a-transaction.md). No release has it.

**How it showed.** A lookup from Java or Node deferred one key. A transaction then wrote that key and one that had been shown. After its acknowledgement, a current get of the key gave the old value. No fault was needed, and `b299f29f` gave the new one.

**The cause.** The port takes the next lookup of the deferred keys for the sequel. For libraries that hide their cursors, the sequel went on in the earlier state. But unlike a cursor, a key can be named by any program.

**The fix.** Only a snapshot lookup goes on in the earlier state. A current one that would differ from the present is refused, as Go's and Python's were already.

**The test** is `a_get_of_a_key_that_another_lookup_has_deferred_never_lacks_an_earlier_commit`.

**The cost.** A current lookup from Java, Node or ndb that defers keys gets `FAILED_PRECONDITION` if a transaction writes on both sides of it. In `b299f29f` it showed half of that transaction. A get that is mistaken for its sequel is refused once, and the real sequel is then unchecked.
