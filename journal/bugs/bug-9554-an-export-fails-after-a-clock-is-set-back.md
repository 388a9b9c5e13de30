# Bug 9554: an export fails after a single node's clock is set back

**Who found it.** An independent test of earlier leads. The clock of `quorate serve` went back by 90 s. An export took 84 s, and then failed.

**The cause.** An export's time covers every version, and may be up to two minutes ahead of the clock. A node refuses such a time until its clock has come near, and the search for queued messages gave up after 30 s.

**The fix.** The command waits until a node accepts its time, and says so. That costs every export one scan of a single group.

**The test** is `an_export_waits_for_its_time_after_the_clocks_were_set_back`.
