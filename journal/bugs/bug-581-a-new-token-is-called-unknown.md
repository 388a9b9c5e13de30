# Bug 581: a new token is called unknown at a node that has just been cut off

**How it showed.** An independent check made a token, and showed it to a node that had been cut off a moment before. It got `UNAUTHENTICATED`, after which no client tries again.

**The cause.** A node calls a token unknown only while its list is confirmed. But a confirmation lasts for five seconds, and `quorate token create` did not wait for that.

**The fix.** The nodes that store a new token say whose lists they have confirmed lately. The secret is shown only when that time has run out for every node that did not answer. Such a node then answers `UNAVAILABLE`.
This left two gaps, which are now closed: [bug 574](bug-574-a-shard-that-is-cut-off-calls-a-new-token-unknown.md) and [bug 575](bug-575-a-restart-forgets-whose-lists-were-confirmed.md).

**The test** is `a_node_that_has_just_been_cut_off_does_not_call_a_new_token_unknown`.

**The cost.** Making a token takes up to 5.5 s just after a node has fallen silent. The answers about tokens have one more field.
