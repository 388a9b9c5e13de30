# Bug 813: a replica that has missed an operator's order loses its copy

**Most of it is fixed, and a part is open.** It gives no wrong answer, other than the copy that the operator has chosen.

**How it showed.** An independent review played 15,000 shaken random scripts with orders for any copy, under a temporary check. In 20 of them a right copy was replaced by a wrong state, and was not kept aside.
[The guide](../docs/operations.md#when-replicas-differ) says that the other regions save their copies before they take the chosen one.

**The cause.** The replica had missed the order, had not noticed the difference, and was behind the logs. The choice had confirmed the wrong state, so the rule of [bug 684](bug-684-a-wrong-state-replaces-confirmed-copies.md) let it be sent.

**The fix.** A replica keeps its copy aside if its source's confirmation may rest on a choice up to a later slot than its own does (`assumed`, of [bug 775](bug-775-a-copy-of-a-repaired-mistake-stops-its-group.md)).

**The test** is the script `divergence/a_replica_that_has_missed_an_order_keeps_its_copy_aside`. The case has not been run with real processes.

**The cost.** A recheck raises that slot too, so a replica that catches up from a peer that has rechecked the group may keep a copy aside for nothing. The 2,000 random runs from seed 75,000,000 install 7,720 states, and keep 41 copies aside by this rule.
That brings back a part of [bug 685](bug-685-a-region-that-merely-lags-fills-diverged.md), whose tests still pass.

**What is open.** The check still fires in 3 of those 15,000 runs. In one, a damaged copy became readable again in the moment of its repair. The other two have two orders each, and were not traced further.
One way that remains is known. A state does not say what has confirmed it. So a source that has only just installed it, or has lost its confirmation in a crash, cannot tell of the choice.
`known_issue_813_a_copy_is_kept_aside_for_a_chosen_state_that_its_source_has_only_just_installed` shows that, and is expected to fail. Keeping a copy aside for every such source is what caused bug 685, and refusing its state could leave
three healthy regions behind for good. What is left to try is to store `assumed` among a state's rows, beside the slot up to which its steps have been deleted.
