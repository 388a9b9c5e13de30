# Bug 893: an entry waits for a connection that hangs

**How it showed.** An independent review of the fix of [bug 892](bug-892-a-region-behind-a-narrow-link-holds-up-its-group.md) stopped two regions, and made one bulk connection from the leader to a third hang. Writes of 200 kB then took up to 7.0 s.
Before that fix the slowest had taken 2.3 s.

**The cause.** A large entry was not sent again while its first copy was unacknowledged, and a new ballot's entries waited for it too. A connection that hangs is replaced only after ten seconds.

**The fix.** An overdue entry holds others back only if the connection that they would take has something overdue too. Behind a narrow link all three connections soon have, whereas one that hangs leaves the others prompt.
In six rounds of the case above, the slowest write then took 1.1 s.

**The test** is `an_entry_that_is_stuck_on_one_connection_is_tried_on_another`.

**The cost.** An entry that takes more than a second to cross an otherwise idle link can be sent once on each of the three connections.
