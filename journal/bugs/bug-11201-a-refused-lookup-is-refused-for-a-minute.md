# Bug 11201: a refused lookup is refused again for a minute

**It is open.** It came with the fix of bug 9208.

**Found by** an independent test of the notes of deferred keys.

**What happens.** A lookup of over 4 MiB finishes. An equal one is crossed by a transaction, and is rightly refused. With no further write, 59 retries were then refused over 61 s.

**The cause.** `Notes::close` counts the refusal against the finished lookup, whose answer might have been lost. So the refused one's note stays, and refuses each retry that can only defer the same keys.

**Left to try.** Forget the finished lookups whenever a new one begins. But if such a lookup's request does come again, it would use up the new note, and the new lookup could show half of a transaction. The refusal was kept for that reason.

Two more ways were weighed, and not built. A receipt for the finished lookup's answer would show that its request cannot come again, but a cluster's node follows no answers, and nor does a plain read. Or the port could answer the retry with the deferred group first, and so defer other keys, which needs a new manner of lookup at the nodes.

**The test** is `known_issue_11201_a_refusal_after_a_finished_lookup_drops_its_note`.
