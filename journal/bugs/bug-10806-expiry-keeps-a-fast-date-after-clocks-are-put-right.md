# Bug 10806: expiry keeps a fast date after some clocks are put right

**Who found it.** An independent test of the fixes of expiry. All five clocks were a day fast at the first `ttl set`, and two were then put right. Entities with twelve hours left were deleted.

**The cause.** The anchor is taken back only once all clocks are behind it.

**The fix.** Expiry's time never passes the second slowest clock in reach. The cost is that two slow clocks hold expiry back until one is put right.

**The second fix.** One clock is enough if the cluster has known the right date. Each node already stores the leaps of its date, for the offset. A clock that lands within such a leap takes the anchor back to itself, and the other nodes learn that with the map.
A stop of the whole cluster looks like a leap. So one clock that is slow enough to show a time within that stop holds expiry back, by at most the stop's length. It does not stop it.

**One case has no fix,** unless one slow clock may stop expiry. Take two clusters. The first is created under right clocks, and one then goes back by a day. The second is created a day earlier under clocks that are all a day fast, and one is then put right. Every reading of every clock, and every stored byte, is the same in both.
So their nodes delete the same entities. Either the second deletes them a day early, or the first a day late. A clock that falls back to 1970 would then stop every policy, which [bug 9104](bug-9104-one-slow-clock-at-ttl-set-stops-expiry.md) rules out. And the second cluster has been deleting early ever since its policy was set, whatever it does now.

**The tests** are `two_clocks_that_are_put_right_end_the_lead_that_all_have_had` and `one_clock_that_undoes_a_leap_of_all_clocks_ends_their_lead`. `known_issue_10806_one_clock_that_is_put_right_ends_the_lead_of_a_cluster_that_has_known_no_other_date` shows what is left.
