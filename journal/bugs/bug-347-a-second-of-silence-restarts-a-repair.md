# Bug 347: a second of silence restarts a repair

**How it showed.** With links that were silent for 1.5 s in every 10, the repair of a group of 20 MB never ended, and neither did the recovery of an empty disk.
On a busy machine the test `a_large_busy_group_is_repaired_through_a_restart` failed now and then for the same reason.

**The cause.** A transfer began again at its first page if its source was silent for a second, or had missed one round of questions.

**The fix.** A source that does not answer a round stays a source for ten seconds. A transfer waits as long for a silent source, also through a new session,
and then asks for the next page again. A page that so comes twice is ignored, since taking it for an answer would double every later fetch. A replica whose vote is needed does not wait.

**The tests** are the scripts `divergence/a_repair_outlasts_moments_of_silence` and `catch_up/a_transfer_outlasts_moments_of_silence`.

**The cost.** If the source of a transfer dies, another is asked after ten seconds in place of one. Meanwhile that group's clients are served by other regions.
