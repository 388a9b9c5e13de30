# Bug 791: a sound copy stays behind copies that are damaged or unrepeatable

This bug is open, and its cause has not been established.

**How it showed.** Seeds 76240680 and 76407263, two of 450,000, end with "no catch-up". In both, every copy at the end of the log is stopped: one as `Unrepeatable`, and the others as `Damaged`.
The sound copies are some slots behind, and do not catch up in 30 seconds. The stopped ones cannot be repaired from them, since no head may fall. No answer was wrong.

**What is known.** Both seeds fail in the same way without the fix of [bug 790](bug-790-leaders-that-take-turns-never-end-a-read.md), and without that of [bug 685](bug-685-a-region-that-merely-lags-fills-diverged.md).
The simulator's operator chooses no copy in either. By reading, `choose_copies` in `random/heal.rs` holds that a sound copy could still reach the end of the log, perhaps from votes.
Either the replicas should manage that, or that judgment is wrong beside an unrepeatable copy. No fix has been tried, and neither has an operator's choice.

**The test** is `known_issue_791_a_sound_copy_stays_behind_damaged_and_unrepeatable_ones`, which is expected to fail.
