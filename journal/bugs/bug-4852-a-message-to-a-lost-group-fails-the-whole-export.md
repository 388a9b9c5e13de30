# Bug 4852: a message to a lost group fails the whole export

**Found by** an independent test of the fixes to repairs.

**How it showed.** A sound group had queued a message to a lost one. The export waited 30 s, wrote nothing, and named no group.

**The cause.** The wait for messages passed over a stopped sender, and not over the sender of a stopped receiver.

**The fix.** If that wait ends in vain, the export writes what it can, and then fails. Such a run leaves no bookmark. Beside a stopped sender it had left one, so `--resume` could have ended without that sender's messages.

**The test.** `a_message_to_a_lost_group_keeps_no_other_from_being_exported`.

**The cost.** It still waits 30 s first, and an export without a majority fails after twice that.
