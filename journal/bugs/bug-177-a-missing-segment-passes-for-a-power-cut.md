# Bug 177: a missing segment passed for a power cut

**How it showed.** A rebooted node had lost the newest files of its vote log. It took that for the end of the log, and after `quorate vouch` acknowledged writes were missing.

**The cause.** A gap was noticed only if a later frame existed.

**The fix.** A frame is written only once durable segments exist for all of it and for the beginning of the next frame. Opening takes it for damage if no segment holds the place where the log would go on.
A last segment that was cut short went unnoticed until [532](bug-532-a-segment-that-is-cut-short-passes-for-a-power-cut.md) was fixed.

**The test.** `a_log_that_has_lost_its_newest_segments_is_damage`.

**The cost.** A segment that was not prepared in time is created one frame earlier.
