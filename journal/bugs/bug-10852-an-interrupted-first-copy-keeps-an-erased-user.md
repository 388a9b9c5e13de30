# Bug 10852: an interrupted first copy keeps an erased user for good

**Who found it.** An independent test of the fix of bug 9250.

**How it showed.** The store went away while the first copy was within a mailbox of 100 MB, and the user was erased before it came back. The first 32 MB stayed in the quiet shard's files, and `backup status` reported no deleted data.

**The cause.** A group that awaits a first sweep gets no entries, so nothing marked the base as out of date.

**The fix.** A writer that finds the last file ending within an image notes a change. That costs one further copy of the shard, a retention period later.

**The test** is `what_an_interrupted_first_copy_has_saved_expires_in_a_quiet_shard`.
