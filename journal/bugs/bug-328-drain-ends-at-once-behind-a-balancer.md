# Bug 328: `cluster drain` ended at once behind a balancer

**How it showed.** The command reported that all replicas had moved, while the node held them all.

**The cause.** It stopped at the first answer with no moves left, which could come from a node that had not heard of the order.

**The fix.** It ignores an answer from an older map than the last.

**The test.** `a_drain_is_not_ended_by_an_answer_from_an_older_map`.

**The cost.** Nothing.
