# Bug 5287: a crash undoes a give-up

**The wrong answer is fixed, and the stop is open.**

**Who found it.** An independent test of the operator's tools.

**How it showed.** A node was killed during `diverged give-up`, which succeeded. After its restart, its current reads showed the entities that had been given up, and then the group stopped.

**The cause,** by reading. Its mark of damage was seconds old and did not outlast the crash, so its disk was like the old one of [bug 5286](bug-5286-an-old-disk-undoes-a-give-up.md). That entry has the fix, the cost and the tests. Only `known_issue_5286_and_5287_a_node_that_has_missed_a_give_up_stops_no_group` kills a node during the command. It showed the stop in three runs of six, of two minutes each, so CI does not run it. The finder's script showed it in two of three.

**What is left.** The stop. Making the mark durable before a node reports its remains was not tried.
