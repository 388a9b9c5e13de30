# Bug 4594: the check expects an edition that it never wrote

**Found by** a run of the check, with seed 30427185.

**How it showed.** After an aborted delete, the check said that an entity had changed.

**The cause.** The trial of long reads rewrites only its first entity in one case, and noted all as rewritten. That showed only if two deletes in a row were then aborted.

**The fix.** It notes what it has written. What it requires is unchanged.

**The test.** None of its own.

**The cost.** None.
