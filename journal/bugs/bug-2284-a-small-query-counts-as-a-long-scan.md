# Bug 2284: a small query counts as a long scan

**How it showed.** In two calm spells of [the check](../testing/checking-watches-queues-and-banks.md) on four full cores, a sum without an ancestor, at a `read_time`, was refused with `long_read/quota`.

**The cause** that we found by reading is that a search became a long read after 30 ms by the clock, also if it had only waited for a core, or for an index whose holder waited for one.
It then met the debt that its project's real scans had run up. No trace of a failed run confirms this. All other reads are classed by their work or their number of groups.

**The fix.** The 30 ms are processor time, which is also what a project is charged. A search that only waits becomes a long read after a second.
Counting a meter's work would have been repeatable, but building an index and going back to a `read_time` have no meter.

**The test** is `work_uses_it_up_and_a_wait_for_a_core_does_not`.
