# Bug 506: the only execution in reach is wrong

**This bug is open.** It is what the fix for [bug 501](bug-501-a-group-waits-for-a-second-execution.md) leaves of [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md).

**How it shows.** A replica executes a slot wrongly. Before any other execution is heard of, each of the other four goes dark, or takes that replica's state because it is damaged or behind the trimmed logs.
The wrong state is then served. A majority holds it, so no repair takes it back. If a right copy returns, the group stops until an operator chooses one.

A replica need not be dark for that. It is enough that its applies have stalled, or that it cannot reach the wrong replica. A sound replica that reaches only copies takes their state too, since they have no entry to send.
So two damaged copies and two cut links can leave all five with the wrong state. No last resort is then needed, and nothing is logged.
A difference that was heard only in testimony is also forgotten if the group leaves memory before a majority has the wrong state.

**Why it stays.** The replicas in reach see exactly what they would see if the execution were right. So they either serve both cases or stop in both, and to stop was bug 501.
A store that kept each group's last confirmed state on its disk could send that, and the entries after it, for a second execution. That has not been built.

**The tests** are `known_issue_506_a_wrong_execution_is_served_when_no_other_is_in_reach` and `known_issue_506_a_wrong_execution_spreads_to_replicas_that_cannot_reach_it`.
The simulator excuses a wrong answer if all five have taken a mistake, or if a majority has and a node has logged the last resort.
