# Bug 1083: large groups stay behind under load, and cannot be compared

**This bug is open, its cause is not known, and it has no test.** It gave no wrong answer, and lost no write.

**How it showed.** It was seen once, in [the last 400 s of a run of 30 minutes](../testing/promises-and-verdicts.md#the-runs-of-bc88346) at `bc88346`. The replicas of two groups that took large commits all advanced, but stayed up to 116 slots apart.
In four rounds in a row, `quorate verify` could not compare those groups within 60 s, where it had taken two seconds before. It found no difference. Each round had made a replica execute wrongly, so the judge could not see that promise G17 held.

**What is known.** The lag began when other work raised the machine's load average from 75 to 130. Workers reported turns of about 100 ms on full cores. But the nodes seldom waited for a core,
and two runs of `cd3fcfb` that were starved far more had no such lag. So a fix since then may have a part in it. The candidates are the second evaluation of reads ([990](bug-990-a-bit-flips-while-a-read-is-evaluated-or-a-commit-encoded.md)),
the further checks of large transactions ([1015](bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md)), and the larger share of connections in a long turn ([965](bug-965-connections-starve-on-a-worker-with-long-turns.md)).
It did not recur in a shorter run of `549f0ca` on starved cores.

**What is left to try.** No fix has been tried, and nobody has reproduced it. The first step is to write large commits to one group beside heavy reads, on few cores, and compare the lag at `cd3fcfb` and `bc88346`.
