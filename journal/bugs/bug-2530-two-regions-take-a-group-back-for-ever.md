# Bug 2530: two regions take a group back from each other for ever

**How it showed.** One of 250,000 seeds of the simulator never came to rest: 1799444869068289, at `bea1be27`. Two regions campaigned in turn, about once a second, for a group that nobody used. No answer was wrong.

**The cause.** A leader that hears of a takeover while it has no lease counts as ousted, and takes the group back unasked once it has one. We had argued that the other region is present for that, so that no two take turns.
But in this run a lease lasted 100 ms, and lapsed between two pongs, so each region heard the other's campaign without one. The default is 500 ms, which queues on the links can use up too.
A stand-in that was dark while the home took its group back also took it away again.

**The fix.** A group is taken back unasked only if its log has an entry of a higher ballot than the one that was lost. Taking back adds no entry, so it cannot cause another. A stand-in takes over for a write or a fence, which both leave one.
We first asked for an entry of the present leader. An existing script failed, because the first stand-in may have handed the group on.

**The cost.** A stand-in that has campaigned for a transaction which never wrote keeps the group until the next request at home.

**The test** is the script `placement/taking_a_group_back_makes_nobody_else_take_it_back`. Without the fix, the stand-in leads in the end.
