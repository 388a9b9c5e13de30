# Bug 5941: a lasting wrong date is not absorbed

**A part of this bug is open.**

**Found by** [an independent test of the offset](../testing/the-offset-and-four-fixes.md), from the code.

**What happens.** Most clocks are an hour ahead for two hours. When they are put right, they land among times that have been used, so the offset does not rise. Versions then stay in the future for an hour, with all the effects of bugs [4603](bug-4603-a-version-in-the-future-is-not-closed.md) and [2222](bug-2222-a-backup-ends-within-a-gap.md). The list of known issues had left this case out, although a small error that nobody notices for long is the likeliest one.

**The fix.** The running time shows when the clock has come back to just where it would be without its leap. We had feared to use that, because a stop of the cluster looks like a leap, and a slow clock could then pass for a correction ([bug 5940](bug-5940-a-slow-clock-passes-for-a-correction.md)).
But a node that runs through the leap sees on its boot clock that no such time has passed. It stores such a *witnessed* leap, and asks for a rise whenever the clock returns to within two minutes of where it would be without it. One such node is enough, so a wrong date that spreads by rolling restarts is covered too.

The times of the last stretch before the correction get a second meaning as the clocks reach them again. That is so after any rise, and the reads that are under way now keep their state.

| Option | Why not |
|---|---|
| The same for every leap | This bug's old test and that of bug 5940's stop are one history, with opposite verdicts |
| Any step back towards that line | A cluster whose virtual machines were paused has witnessed a true leap. Every slow clock would pass for a correction from then on |

**The test** is `a_witnessed_leap_is_undone_however_long_it_has_lasted_but_only_by_its_own_length`. On real processes it takes five minutes, so we ran that only by hand: three regions were 200 s ahead for 240 s.
That run failed at first. A node counted as running only from the first date that it stored, which can be 40 s after its start.

**What is left.** A wrong date that comes with a restart of all nodes has no witness. It cannot be told from a stop of that length, as the first row shows (`known_issue_5941_a_date_that_came_with_a_restart_and_has_outlasted_its_error_is_absorbed`).
