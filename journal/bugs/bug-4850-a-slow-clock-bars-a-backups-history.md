# Bug 4850: a slow clock bars a backup's history

**Found by** an independent test of the fixes to backups, before their release.

**How it showed.** `quorate serve` ran idle for 4 s with its clock an hour behind. Afterwards every time of that hour was refused, for good.

**The cause.** The fix of bug 4217 took any clock that was behind the backup's end for the right one, and listed all times in between as a gap.

**The fix.** Only a period that the end has leapt over can become such a gap, and only while the clock is within it. The backup's first step is no leap, and a leap is forgotten if the end is set back over it.

**The test.** `a_start_with_a_slow_clock_leaves_the_history_restorable`.

**The cost.** A slow clock that lands in an earlier outage or `stop` of the backup still makes a gap of that period. It cannot be told from a right clock after a fast one.
