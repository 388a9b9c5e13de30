# Bug 5941: a lasting wrong date is not absorbed

**This bug is open.**

**Found by** [an independent test of the offset](../testing/the-offset-and-four-fixes.md), from the code.

**What happens.** Most clocks are an hour ahead for two hours. When they are put right, they land among times that have been used, so the offset does not rise. Versions then stay in the future for an hour, with all the effects of bugs [4603](bug-4603-a-version-in-the-future-is-not-closed.md) and [2222](bug-2222-a-backup-ends-within-a-gap.md). The list of known issues had left this case out, although a small error that nobody notices for long is the likeliest one.

**Why it stays.** The running time could show that the clock has come back to just where it would be without its leap. But a rise would then give a second meaning to the times that clients are reading at, which is [bug 5940](bug-5940-a-slow-clock-passes-for-a-correction.md). The harm without a rise lasts only as long as the error was large.

**The test** is `known_issue_5941_a_date_that_has_lasted_longer_than_its_error_is_absorbed`.
