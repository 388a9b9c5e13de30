# Bug 922: one clock that jumps back sets the stamps back

**How it showed.** An independent review of [bug 920](bug-920-stamps-stay-wrong-after-the-clocks-are-put-right.md) stopped two regions and cut the other three apart for over a minute.
Meanwhile one clock jumped back by a year. When the three met again, all of them stamped writes a year behind, although four clocks were right.

**The cause.** Since bug 920, a clock that is set back votes with what it shows. If three clocks disagree, nodes take the latest time that is known not to be in the future.
Their confirmations had lapsed, and a node that had never restarted had no stored time, so the wrong clock was all that was left.

**The fix.** A node remembers the last time on which a majority's clocks agreed, in the place of the stored one (`node/clock.rs`). That does not lapse.

**The test** is `one_clock_that_jumps_back_during_an_outage_does_not_move_the_stamps`.

**The cost.** A time that three fast clocks agreed on outlasts an outage too, as it already outlasted a restart. See [bug 923](bug-923-one-fast-clock-keeps-up-a-future-time.md).
