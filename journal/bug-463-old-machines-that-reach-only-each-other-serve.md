# Bug 463: old machines that reach only each other serve

**How it shows.** Three nodes are moved, and their old folders are kept. The old machines are started where they reach none of the other nodes. They serve stale reads, and take writes that the cluster never sees.

**The cause.** This is what remains of bug 257. Their disks, counters and messages are those of three regions that restart while the other two are dark, and those must serve.

**What was tried.** Nothing, since a fix needs a step on the old machine. Deleting the old folder, as the guide to moving a node says, is that step.

**The test.** `known_issue_463_old_machines_that_reach_only_each_other_serve_nothing_stale`.
