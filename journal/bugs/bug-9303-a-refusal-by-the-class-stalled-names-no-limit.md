# Bug 9303: a refusal by the class `stalled` names no limit

**Who found it.** An independent test of the system's limits.

**How it showed.** `quorate_refused_total` counted 48 refusals by `stalled`, and their clients were told that "no region could serve this group in time", without `x-quorate-limit`.

**The cause.** `Vantage::admit_stalled` returned an `Option`, so the router never saw the refusal.

**The fix.** It returns the refusal, which the search reports as it does any other, with "may still commit" if a copy has left. If no majority is in reach, the client is still told that instead, since that is what an operator must mend.

**The test** is `a_call_that_finds_no_room_among_the_stalled_is_told_that_limit_and_that_it_may_still_commit`, in `crates/route/tests/crowded.rs`. The fix costs nothing.
