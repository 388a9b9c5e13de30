# Bug 3116: one wrong replica can stop a group

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** The manual of `c64d4c4` said that one wrong replica can stop a group until an operator chooses, if the logs have been trimmed. It also said that a replica which takes a peer's state before a difference is known may not save its own. `a10b2712` cut both, and the audit found no fix for either.

**The cause.** Two replicas that are behind the trimmed logs take the wrong replica's state while the two right ones are away. Their rechecks stop the group. When all are back, three copies are wrong and two are right, so neither side has a majority of executions.

**The fix.** Two witnesses settle a difference if every region has answered, and all that differ hold one copy, which none has confirmed, and which all of them but one have failed to repeat in a recheck.
Two executions then stand against one, and no answer can have rested on the one. The histories already told of failed rechecks, so no message changes. An outvoted copy counts as one that has failed, since a restart forgets its recheck.

Counting failed rechecks as witnesses would need their digests, which is a new message. Ruling with a region away lost too: that region may hold the confirmation, or an operator's choice.
A wrong replica beside a silent region therefore stops the group until that is back.

In the second case, a copy that is replaced has had nothing confirmed beyond the state that replaces it, so no acknowledged write is lost.

**The tests** are the scripts `divergence/failed_rechecks_leave_a_mistake_alone` and `divergence/copies_that_are_rechecked_do_not_outvote_the_truth`. The second used to require the stop, and now requires five right copies.

**The cost.** None. A node of version 12 does not know the rule, and may stay stopped as before.
