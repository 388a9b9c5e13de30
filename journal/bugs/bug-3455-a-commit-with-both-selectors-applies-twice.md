# Bug 3455: a commit with both selectors applies twice

**Who found it.** An independent test of the gateway.

**How it showed.** A request had an empty `transaction` before its `single_use_transaction`. The gateway's link broke, and the gateway itself sent the commit again.

**The cause.** `Envelope::of` took any `transaction` field for a transaction, but decoding keeps the last of the two. So the commit got no id, and failed over as a read does.

**The fix.** The envelope keeps the last one too. Should the two ever disagree again, a commit without an id is refused, and is never sent.

**The test** is `a_commit_ends_a_transaction_if_and_only_if_its_decoded_form_names_one`.

**The cost.** None.
