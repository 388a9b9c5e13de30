# Bug 10001: a transaction that begins after a rise reads under the old offset

**Who found it.** An independent test of the core. A gateway was paused for two seconds around a rise. A read-only transaction then began there at the update time of a later write, and lacked that write.

**The cause.** A transaction's time keeps the meaning that it had at its beginning ([bug 5940](bug-5940-a-slow-clock-passes-for-a-correction.md)). A gateway gives that beginning as the last running time that it has heard, which can be five seconds old.

**The fix.** For a transaction with a `read_time`, the gateway takes a running time that it has asked for within the last second, and adds the time since. It waits up to a second for one. That can be too late by up to a round trip, which does no harm, because reads at a time wait for 1.5 s before a rise.

If no node answers so soon, the older time is used as before. The read is then refused, since [the fix of bug 9050](bug-9050-a-time-from-before-a-rise-is-answered.md) refuses its old meaning. The cost is a second in `BeginTransaction` with a `read_time`, at a gateway whose nodes all take that long to answer.

**The test** is `a_transaction_with_a_read_time_does_not_seem_to_have_begun_before_a_pause`.
