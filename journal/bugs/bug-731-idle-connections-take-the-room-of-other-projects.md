# Bug 731: idle connections take the room that a project must leave to the others, and close their busy connections

**How it showed.** An independent review of the fix for [bug 548](bug-548-the-limits-on-memory-add-up-to-more-than-was-promised.md) found it by reading, and showed it in a unit test.
One project takes its three quarters of the shared gibibyte, in small parts on 2,000 connections. Then 2,500 more connections are opened, which send nothing and need no token.
Another project's connection, which held a call of 2 MiB, was closed, and that project had no room for a large call. Promise L3 rules out both. No write was lost, and no answer was wrong.

**The cause.** Since that fix, each connection beyond 2,048 takes its reserve from the shared part. It could take all that was free, which is the quarter that is kept for the other projects.
After that, each new connection closed the one that held most, whoever had filled the memory.

**The fix.** New reserves must leave an eighth of the shared part free. If one would not, the node is at its limit on connections, and the rule for that limit applies: the least useful connection makes room,
which is the oldest that has never made a good call, if there is one. The rule that closed the largest connection is gone.

**The test** is `idle_connections_neither_take_the_room_that_a_project_must_leave_nor_close_a_busy_client`.

**The cost.** While one project holds 768 MiB, a node keeps about 3,200 connections in place of 8,192. It always keeps 2,048.
