# Bug 10806: expiry keeps a fast date after some clocks are put right

**Who found it.** An independent test of the fixes of expiry. All five clocks were a day fast at the first `ttl set`, and two were then put right. Entities with twelve hours left were deleted.

**The cause.** The anchor is taken back only once all clocks are behind it.

**The fix.** Expiry's time never passes the second slowest clock in reach. The cost is that two slow clocks hold expiry back until one is put right.

**One case is open.** After all clocks have agreed, one goes back. Either it has been put right or it has become slow, and every node sees the same in both cases. Following it would let one slow clock stop every policy ([bug 9104](bug-9104-one-slow-clock-at-ttl-set-stops-expiry.md)).

**The test** is `two_clocks_that_are_put_right_end_the_lead_that_all_have_had`. `known_issue_10806_one_clock_that_is_put_right_ends_the_lead_that_all_have_had` shows what is left.
