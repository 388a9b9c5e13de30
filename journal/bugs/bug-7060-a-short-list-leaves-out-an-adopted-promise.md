# Bug 7060: a short list leaves out an adopted promise

**Found by** [an independent test](../testing/reading-the-short-lists.md), from the code, before any release had the short lists.

**What happened.** In the simulator, two disks were put back one after the other. The second replica recovered without its promise to a leader that had won with it, so only two replicas of five still had that promise. The earlier leader could then have had a second entry chosen for a slot.

**The cause.** A short list had the groups that its sender had *touched* after a cursor, and a recovery touches what it changes. But a replica also adopts a promise that a peer announces, and that touches nothing.

1. b adopts c's ballot on a's word, and its disk is copied.
2. c's own request reaches b, which promises. c has won with a and b.
3. b is put back on the copy. Its disk has the ballot already, so its recovery drops the group from the inventories, and does not touch it.
4. a is put back on an older disk, and recovers from b and the two others. b's short inventory lacks the group.

b's summaries lacked it too, so a read at one of the two others could have missed the new leader.

**The fix.** A list that may span a reboot has every promise that is above the ballot of its group's last entry, as the whole lists have. The scan visits those groups anyway.

| Option | Why not |
|---|---|
| Touch the group when a promise is adopted | A cursor may pass that batch, and nothing would have told its owner |
| Also announce an adopted promise | Every fetch adopts one, so a long catch-up would have four peers load each group |
| Let the recovery keep, and so touch, a group whose promise it has already | A short inventory need not list that group at all |

**The test** is the script `recovery/a_short_list_has_every_open_promise`.
A summary after a reboot can no longer be answered as empty without a look at the groups. The script for `CursorStopsAtTheDisk` had relied on that answer, so a second one now waits until the prepared summary is gone.

**The cost.** A group that has had a campaign and no entry since is in every short list. We did not count such groups in a large store.
