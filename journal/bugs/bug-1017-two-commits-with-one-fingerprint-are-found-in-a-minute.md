# Bug 1017: two commits with one fingerprint are found in a minute

**How it showed.** An independent review of [bug 961](bug-961-chosen-collisions-give-wrong-answers.md) searched for two texts whose commits have the same fingerprint. That took 4.5 billion hashes, and 30 seconds on one core.
Under the first one's id the second commit would be acknowledged and never written, as in [bug 100](bug-100-a-second-commit-is-acknowledged-and-never-written.md).

**The cause.** A fingerprint had 64 bits, and a pair among values of that size takes only about 2^32 tries.

**The fix.** It has 128 bits.

**The test** is `a_commit_that_a_search_has_found_does_not_pass_for_a_copy`. The case has not been run with real processes.

**The cost.** Each transaction and each outcome of a commit has eight bytes more, so both formats have changed.
