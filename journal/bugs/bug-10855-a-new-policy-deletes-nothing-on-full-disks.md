# Bug 10855: a new policy deletes nothing on full disks

**Found by** an independent review of these fixes.

**What happened.** With less than half of the reserve free at every node, the index of a new policy stayed unbuilt, and nothing expired.

**The cause.** The fix of bug 9151 gave that index only half of the reserve.

**The fix.** It may use seven eighths, in the same turns as the deletion of an index.

**The test** is `the_index_for_expiry_is_built_while_others_wait`.

**The cost.** None.
