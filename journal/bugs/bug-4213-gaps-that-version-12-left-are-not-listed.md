# Bug 4213: gaps that version 12 left are not listed

**Found by** an independent test of the fixes to backups.

**How it showed.** `backup status` and `verify` listed no gap, and a restore into it was refused.

**The cause.** Gaps are listed only in tallies, and only as they arise.

**The fix.** **This bug is open,** and no fix has been tried. `verify` reads every gap's mark, and could list them.

**The test.** None.

**The cost.** None.
