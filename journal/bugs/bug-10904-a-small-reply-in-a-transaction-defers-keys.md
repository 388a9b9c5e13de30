# Bug 10904: a small reply in a transaction defers keys for work

**Found by** an independent test of the rules for repeated commits and deferred keys.

**How it showed.** A lookup of 300 large entities of one group, with a mask, deferred 33 keys from a reply of 30 kB.

**The cause.** In a transaction, the read of one group stops after a batch's work, whoever has called.

**The fix.** For a caller that carries no note, the port asks for the rest itself, and joins the replies.

**The test** is `a_small_reply_in_a_transaction_defers_no_keys_however_much_it_has_read`.

**The cost.** None. A reply of over 3 MB can still defer keys for work.
