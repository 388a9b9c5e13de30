# Bug 581: a new token is called unknown at a node that has just been cut off

**How it showed.** An independent check made a token, and showed it to a node that had been cut off a moment before. It got `UNAUTHENTICATED`, after which no client tries again.

**The cause.** A node calls a token unknown only while its list is confirmed. But a confirmation lasts for five seconds, and `quorate token create` did not wait for that.

**The fix.** The nodes that store a new token say whose lists they have confirmed lately. The secret is shown only when that time has run out for every node that did not answer. Such a node then answers `UNAVAILABLE`.
Nodes keep that knowledge only in memory, so it can be missing if those that confirmed the list have all restarted within the five seconds.
By reading, it is also missing if a partition divides the regions themselves, so that each side has a majority of some shard and confirms its own lists. That was not run.

**The test** is `a_node_that_has_just_been_cut_off_does_not_call_a_new_token_unknown`.

**The cost.** Making a token takes up to 5.5 s just after a node has fallen silent. The answers about tokens have one more field.
