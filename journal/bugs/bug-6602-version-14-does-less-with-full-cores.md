# Bug 6602: version 14 does less with full cores

**This bug is open.** It loses no data and gives no wrong answer.

**How it showed.** In [three alternating runs](../speed/overload-at-a621a51b.md), `mail` did at most 2,961 to 3,172 writes a second, where `b299f29f` did 3,721 to 3,993. An operation took 215 to 220 µs, where it had taken 194 to 204.

**Most of the CPU is compaction.** [Measured by thread](../speed/what-a-write-copies.md), it has 11 to 15 of the 17 to 19 µs that an operation had lost, and gateways have 2 to 3. The workers had lost nothing. We had suspected the counting for `quorate top` first, and admission by deadline. Whether compaction explains all of the lower limit too has not been shown.

It has no test, since speed is shown by benchmarks.
