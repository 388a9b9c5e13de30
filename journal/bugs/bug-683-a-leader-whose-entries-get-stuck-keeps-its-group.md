# Bug 683: a leader whose entries get stuck keeps its group

**How it showed.** Random scripts of an independent review found it. One region was dark. The leader was cut off from a second, and its bulk lane to a third carried nothing. So its large entries reached only one peer.
The other three regions were healthy, but about every second large write of theirs timed out, for as long as the fault lasted. No write was lost.

**The cause.** A group that stalls is taken over after about two seconds, by the regions in their order. The leader came first, and took the group over from itself. That made the others wait all over again.
Once one of them had finished the slot, the leader took the group back, because it was the lease region.

**The fix.** A leader that has large entries in flight comes after all other regions.

**The test** is the script `health/a_leader_whose_entries_get_stuck_is_replaced_in_time`.

**The cost.** Such a leader waits three seconds before it campaigns again, instead of 2 to 2.8. It still took the group back, so each of those writes took almost three seconds while the fault lasted, until [bug 891](bug-891-a-leader-behind-a-narrow-link-keeps-coming-back.md) was fixed.
