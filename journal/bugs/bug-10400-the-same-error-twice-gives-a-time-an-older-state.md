# Bug 10400: after the same error twice, a reply's `read_time` shows an older state

**Who found it.** An independent test of the core suspected it, and a later one showed it as bug 10951. The first test's load showed it again, six times in 200 s: the clocks were put right, and made the same error some seconds later. A read at a reply's time then showed the state from the first error.

**The cause.** A time that is yet to come was taken for one of the last wrong date, and was accepted for an hour after the rise. When the clocks leap again, some nodes follow a moment before the others. A node that had not yet followed then gave the new time its old meaning.

**The fix.** A time from before the last rise is accepted only if it is the very version of a group that is read, which a time of the second error never is. Replies name no other such time. The node that lags now refuses the read. This also keeps a time of the first error from meaning a state of the second.

Our first try counted a time as reached if the node had stored a stamp that high. That covers a node whose clock has just been put right, and the load still showed the bug four times.

The cost is that other times of a wrong date are refused once the offset has risen. They were already wherever the error was under an hour.

**The test** is `a_time_from_before_a_rise_is_refused_and_replies_name_later_ones`.
