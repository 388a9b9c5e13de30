# Bug 4214: tallies pile up in a bucket that forbids deleting

**Who found it.** An independent test of the backup's fixes.

**How it showed.** After 110 calls of `backup wait`, `status` timed out for good.

**The cause.** The fix of bug 3610 gave tallies random names, and readers read them all.

**The fix.** They are numbered, and created only if absent. Each has all that the one before says, so only the last is read.

**The test** is `only_the_last_awaited_tally_is_read`.

**The price.** One more listing for each `wait`.
