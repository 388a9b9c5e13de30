# The backlog and a full disk

*An independent test of [the bound on the backlog](../storage/a-bound-on-the-backlog.md), the fix of bug 5880 and the conversion's small steps. It found no lost data.*

| What was tried | What happened |
|---|---|
| Why a preload on 15 servers had become four times slower | The store was idle. It is [bug 6830](../bugs/bug-6830-the-preloads-window-closes-over-a-wan.md), in the load generator |
| Reading what makes a checkpoint wait | [Bug 6831](../bugs/bug-6831-checkpoints-wait-on-an-empty-disk.md) |
| One node on a disk of 800 MB, filled until it refused. Three clients then deleted and rewrote values of 20 KB, while it was killed 13 times | All 24,500 keys had an acknowledged value, or one that was in doubt. No call failed but by a kill or a refusal for room |
| A store of `b299f29f` with 290 MB of values in blob files, upgraded under the same clients, and killed 15 times at gaps of 1.5 to 4 s | The blob files had gone by the eighth kill, and all 14,500 keys were right |
| [Other levels of zstd](../storage/the-level-of-zstd.md) | Level 1 was taken |

By reading, holding applies back only delays a checkpoint, and changes nothing that it writes. A compaction that gives up fails before its tables are in use.

**Not tried** were a loss of power, several nodes with kills on full disks, and an undo of deletes on a full disk.
