# Bug 651: a group stalls beside a congested region and a slow one

**This bug is open.** The run that showed it lost no write and gave no wrong answer.

**How it showed.** The simulator's seed 71134874 failed at `1496fd8`, and fails at `10093f9` too. After stalled disks and trimmed logs, one region's links become slow and another's bulk lanes congested.
One of the three healthy regions then gets no commit through to one group in about 38 s, which breaks the promise that any three healthy regions write.

**The cause** is not established. In the trace that region campaigns again and again, and each time fetches the entries of dozens of open slots from the congested replica.

**The fix to try.** None has been tried.

**The test** is `known_issue_651_three_regions_commit_beside_a_slow_one_and_a_congested_one`, in `crates/sim/tests/seeds.rs`.
