# Bug 6602: version 14 does less with full cores

**This bug is open.** It loses no data and gives no wrong answer.

**How it showed.** In [three alternating runs](../speed/overload-at-a621a51b.md), `mail` did at most 2,961 to 3,172 writes a second, where `b299f29f` did 3,721 to 3,993. An operation took 215 to 220 µs, where it had taken 194 to 204.

**The cause is not traced.** The counting for `quorate top` was [measured by itself](../speed/finding-the-cause-of-slow-calls.md) at 3.5%, and packed tables add some compaction. Admission by deadline also did less than its predecessor in its author's own noisy runs. Each of those landed by itself, so the same benchmark can tell them apart.

It has no test, since speed is shown by benchmarks.
