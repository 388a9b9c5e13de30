# Bug 218: one project's unread replies deny all others their large calls

**How it showed.** Three connections with a `read` token asked for large replies and never took them. No other project could then read or write 200 kB at that node.

**The cause.** The memory for requests and unsent replies was not shared out among projects, and one small call a second kept a connection from being closed.

**The fix.** A project may hold three times as much as is free, in each of the three limits: for all calls, for large calls, and for connections that have had no call succeed. Small calls no longer count against other projects' large ones. Opening more connections does not help, since the count is by project.

**The test.** `one_projects_unread_replies_leave_another_project_room_for_a_large_call`.

**The cost.** A project that is alone gets 192 MiB for large calls in place of 256, and 768 MiB for small ones in place of 1,024. Projects are counted in 1,024 accounts by a secret hash, so a pair of projects shares an account at one node in a thousand.
