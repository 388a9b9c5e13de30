# Bug 10854: a moment of a full disk costs the backup its log

**Found by** an independent review of these fixes.

**What happened.** Another program had the disk full for three seconds during a start. The node deleted all its old log at once, and its backup got a gap.

**The cause.** The fix of bug 9155 deleted at first sight, and in silence.

**The fix.** The node first waits 20 s for room, and logs what it deletes.

**The test** is `a_disk_that_is_full_for_a_moment_does_not_cost_the_old_log`. It asks for more room than any disk has, and checks that the node does not give up at once. The case that first showed it needs a mounted file system.

**The cost.** A node whose own log is in its way is down for 20 s longer. A disk that stays full still costs the backup that log.
