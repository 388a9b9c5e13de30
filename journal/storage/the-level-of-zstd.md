# The level of zstd

*The last level is packed with zstd's level 1, and not 3.*

**The problem.** Most of the CPU that version 14 lost [is compaction](../speed/what-a-write-copies.md), and half of that was zstd. Cores size a fleet before disks do. Levels had been compared only for size, on text that is half random.

**The runs** are of `quorate bench aged --phases --set cache_mib=16 --set history_s=10`. Each is a single one, and those of one size ran side by side on the same overloaded cores. Real mail is SpamAssassin's corpus, as in [packed tables](packed-tables.md).

| | Level 3 | **Level 1** | Level −1 |
|---|---|---|---|
| Real mail, 60 mailboxes: disk bytes for each sent | 0.36 | 0.39 | 0.46 |
| Compaction's CPU, s | 16.9 | 13.0 | 13.0 |
| The node's CPU for a message, µs | 302 | 271 | 271 |
| Real mail, 300 mailboxes: disk bytes for each sent | 0.366 | 0.382 | |
| Compaction's CPU, s | 151 | 129 | |
| The node's CPU for a message, µs | 424 | 382 | |
| Half-random text, 60 mailboxes: disk bytes for each sent | 0.58 | 0.59 | 0.61 |
| Compaction's CPU, s | 14.0 | 11.5 | 9.9 |
| The node's CPU for a message, µs | 256 | 239 | 222 |

**The choice.** Level 1 takes 7 to 10% off a node that only stores messages, for 4 to 7% more disk with real mail. Negative levels save no more on real mail, and exceed our limit of 0.40. The upper levels had LZ4 already.
`zstd -b -B128K` on the corpus alone gave 271 MB/s against 243, and would have led us to expect only half of that gain.

**What is left.** A fifth of compaction's CPU is less than half of what [bug 6602](../bugs/bug-6602-version-14-does-less-with-full-cores.md) traced to it. The gain was not measured under `mail`.
