# Bug 9259: an empty sample lets a wrong policy pass

**Who found it.** An independent test of the operator's tools. Another project had 600,000 groups, and `ttl set` accepted a time of creation by which all 2,000 entities of a kind had expired. A kind of 19 expired entities passed in a small cluster too.

**The cause.** The sample ends after 32 pages of all projects' groups, and any sample with under 20 expired entities passed.

**The fix.** A sample that has neither reached the last group nor found 20 entities asks for `--force`. Any other is judged, however small it is. Scanning on would take hours in a large cluster. The cost is that a policy for a kind that has no entities yet needs `--force` there.

**The test** is `a_sample_that_cannot_judge_asks_for_force`.
