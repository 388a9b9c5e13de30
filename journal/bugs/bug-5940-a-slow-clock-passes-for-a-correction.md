# Bug 5940: a slow clock passes for a correction

**A part of this bug is open.**

**Found by** [an independent test of the offset](../testing/the-offset-and-four-fixes.md), where its author had suspected it.

**What happened.** A single node was idle for 140 s, and then took two writes a second apart. Its clock was set back by 200 s, and later put right. A lookup at the first write's time then showed both. `b299f29f` does not.

**The cause.** The offset rose whenever the clock landed in one of the 16 longest periods without a stamp. Those included every idle period of a single node, and every old stop of a cluster. A rise gives all times after it a second meaning, and a `read_time` takes the later one.

**The fix.** If a leap was the clock's error, then the true time is at least the time before the leap, plus the running time since. A clock that lands earlier than that is slow. So an idle period is no leap at all, and a stop ceases to count once the cluster has run for as long again. The test is `a_clock_that_lands_before_what_the_running_time_proves_is_slow`.

**What is left.** No clock measures a stop. A clock that lands in a recent, long one looks exactly like a date that was wrong from the restart on (`known_issue_5940_a_clock_that_lands_in_a_long_stop_is_slow`).
Both histories leave the same bytes at every node, so no rule can treat them differently. Never rising after a stop would bring back bug 4603 for the commonest wrong date, which comes with a restart.

## Reads that are under way

A read-only transaction and an export kept their `read_time` as a time, and converted it for each request. So one that began under a wrong date moved to a later state when that date really came.
We had thought that both must keep the version, which a gateway's `BeginTransaction` does not know. But a transaction's id has the running time of its beginning. Its time is now converted without a rise that came later (`Offsets::version_since`), so it keeps its state or is refused.

An export takes its time from `ScanGroups`, which from version 14 also gives it as an exact version. An export with `--time` names a date, and that still means the latest state that has it.

**The tests** are `a_read_only_transaction_keeps_its_state_when_its_time_comes_again` and `an_export_keeps_its_state_when_its_time_comes_again`.
