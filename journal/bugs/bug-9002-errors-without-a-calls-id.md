# Bug 9002: a node that is not ready gives errors without a call's id

**Found by** an independent record of calls under faults.

**The cause.** Such a node answers from a small server of its own, before a call has an id.

**The fix.** That server names each refusal as the client port does.

**The test** is the first round of `creation_may_be_run_everywhere_at_once_and_be_interrupted`.

**The cost.** None.
