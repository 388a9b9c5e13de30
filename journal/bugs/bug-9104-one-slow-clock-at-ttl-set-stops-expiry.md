# Bug 9104: one slow clock at `ttl set` stops expiry

**Who found it.** An independent test of transactions. One clock was a day slow at the first `ttl set`, or at any `ttl resume`. Nothing expired for half a day, although the clock was put right.

**The cause.** `Expiry::trust` took the slowest clock, whatever the others and the old anchor showed.

**The fix.** Clocks that disagree give no anchor. The first `ttl set` is refused and names the odd clock, and `resume` ends a pause by the anchor that it has. See [Expiry's time never leads a right clock](../protocol/expirys-time-never-leads-a-right-clock.md).

**The test** is `a_slow_or_dark_clock_costs_a_twentieth_of_the_time_for_which_it_lasts`, with `a_leap_to_the_date_needs_all_clocks_to_agree_and_shortens_no_wait`.
