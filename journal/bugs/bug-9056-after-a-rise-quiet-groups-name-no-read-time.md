# Bug 9056: after a rise, the replies of quiet groups name no `read_time`

**Who found it.** An independent test of the core protocol. Twenty seconds after a correction, ten of twelve current lookups had none.

**The cause.** Pushed floors had followed the corrected date for a moment, under the old offset. A reply chose that closed time, whose date now means a later version, and nothing else was tried.

**The fix.** It is that of [bug 9050](bug-9050-a-time-from-before-a-rise-is-answered.md). A closed time from before the rise now counts as old, so the reply names its group's update time, until the floors have followed the rise.

**The test** is `a_time_from_before_a_rise_is_refused_and_replies_name_later_ones`.
