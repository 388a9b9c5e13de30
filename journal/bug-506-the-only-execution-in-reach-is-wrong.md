# Bug 506: the only execution in reach is wrong

**This bug is open.** It is what the fix for [bug 501](bug-501-a-group-waits-for-a-second-execution.md) leaves of [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md).

**How it shows.** A replica executes a slot wrongly. Before any other execution is heard of, each of the other four goes dark, or takes that replica's state because it is damaged or behind the trimmed logs.
The wrong state is then served. A majority holds it, so no repair takes it back. If a right copy returns, the group stops until an operator chooses one.

**Why it stays.** The replicas in reach see exactly what they would see if the execution were right. So they either serve both cases or stop in both, and to stop was bug 501.
A store that kept each group's last confirmed state on its disk could send that, and the entries after it, for a second execution. That has not been built.

**The test** is `known_issue_506_a_wrong_execution_is_served_when_no_other_is_in_reach`. The simulator excuses a wrong answer only after a node has logged this case, in a group in which a majority has taken a mistake.
