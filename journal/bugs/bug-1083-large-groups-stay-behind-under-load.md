# Bug 1083: large groups stay behind under load, and cannot be compared

It gave no wrong answer, and lost no write.

**How it showed.** It was seen once, in [the last 400 s of a run of 30 minutes](../testing/promises-and-verdicts.md#the-runs-of-bc88346) at `bc88346`. The replicas of two groups that took large commits all advanced, but stayed up to 116 slots apart.
In four rounds in a row, `quorate verify` could not compare those groups within 60 s, where it had taken two seconds before. It found no difference. Each round had made a replica execute wrongly, so the judge could not see that promise G17 held.

**What is known.** The lag began when other work raised the machine's load average from 75 to 130. Workers reported turns of about 100 ms on full cores. But the nodes seldom waited for a core,
and two runs of `cd3fcfb` that were starved far more had no such lag. So a fix since then may have a part in it. The candidates are the second evaluation of reads ([990](bug-990-a-bit-flips-while-a-read-is-evaluated-or-a-commit-encoded.md)),
the further checks of large transactions ([1015](bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md)), and the larger share of connections in a long turn ([965](bug-965-connections-starve-on-a-worker-with-long-turns.md)).
It did not recur in a shorter run of `549f0ca` on starved cores.

**Later.** Large commits to one group, beside another project's reads, showed [bug 1250](bug-1250-a-throttled-replica-falls-behind-for-good.md), which is fixed and has tests. It is the likely cause, so this bug counts as closed. Its own run could not be repeated.
