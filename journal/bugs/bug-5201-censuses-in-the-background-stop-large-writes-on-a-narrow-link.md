# Bug 5201: censuses in the background stop large writes on a narrow link

**Found by** the test `a_large_write_crosses_a_narrow_link_once`. The fix of bug 4590 had caused it, and no release had it.

**How it showed.** As bug 4596 did, in 6 of 8 runs at once.

**The cause.** Beside dark regions, each close in the background took a census of every shard, over a link that every write needed.

**The fix.** Such a close takes no census with a bare majority. That alone still failed 14 of 40 runs, since a census can begin before the dark regions are known to be silent. So it also waits 1.5 s.

**The test.** That test, unchanged.

**The cost.** With a bare majority, only reads and backups close times. So a reply's `read_time` can be older then, and a read of several groups more often waits for a close. Their censuses can still fill such a link.
