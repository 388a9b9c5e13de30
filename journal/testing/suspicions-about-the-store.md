# Suspicions about the store

*The verdict on each suspicion about bad blocks and the store, and attempts to break six fixes.*

The independent examination of `ebd6ebc` ended with suspicions that it had not reproduced, and the fixes left some of their own. These are the verdicts.

| Suspicion | Verdict |
|---|---|
| A lost group looks empty after a restart, and a restarted successor reports no damage | Both were true: [530](../bugs/bug-530-a-restart-forgets-what-a-replica-lacks.md) |
| A last segment that is cut short passes for a torn write | True: [532](../bugs/bug-532-a-segment-that-is-cut-short-passes-for-a-power-cut.md) |
| The fix of 441 has no proof once its witnesses are lost | True, and it lost a write: [533](../bugs/bug-533-two-lost-disks-take-the-proof-of-who-served.md) |
| Rows that contradict each other stop the node | True: [535](../bugs/bug-535-rows-that-make-no-sense-stop-the-node.md) |
| A transfer does not keep the votes of its first entries | True: [537](../bugs/bug-537-a-transfer-loses-the-entries-that-were-voted-on-before-it.md) |
| An install reads 10,000 old rows with their values | True: [538](../bugs/bug-538-a-small-state-reads-all-of-a-large-one.md) |
| The simulator never takes back a mark of damage | It does now, in two scripts and in random runs. That has found nothing |
| A restore takes the oldest kept store, and a second one gains nothing | Fixed with [323](../bugs/bug-323-restore-store-takes-the-older-store.md) |
| Groups that cannot be fetched fill the window for catching up | Fixed with [175](../bugs/bug-175-a-lost-group-keeps-its-shard-from-recovering.md) and [331](../bugs/bug-331-one-shards-stuck-groups-block-anothers-recovery.md) |
| A read error of a millisecond leaves a mark for good | Fixed with [322](../bugs/bug-322-a-read-error-of-a-moment-loses-a-group.md) |
| Long keys destroy a table, and blob files use up the open files | Fixed with [320](../bugs/bug-320-long-keys-make-a-table-unreadable.md) and [334](../bugs/bug-334-blob-files-use-up-the-open-files.md) |
| `quorate verify` misses a bad block that is cached | True by reading, and no bug. It compares what the replicas would answer, and the cached block is right. The scrubber reads past the cache |
| A store whose manifest is unreadable cannot be restored | True, and no promise is broken: that disk counts as one of the two that may be lost, and the restore says so. Only the manifest tells which files are current, and guessing that was bug [170](../bugs/bug-170-a-restored-store-lacks-rows.md) |
| A kept store can fill the disk during a refill | True, and meant. The node waits, votes on nothing, and names the kept store in its log. Deleting it to make room could delete the last copy, which was bug [332](../bugs/bug-332-restoring-one-store-gets-two-others-deleted.md) |

## Attempts to break six fixes

| Fix | What was tried | Result |
|---|---|---|
| 175 | Restarts with no peer in reach, and retiring the node that keeps the last copy | Bugs 530 and [512](../bugs/bug-512-the-old-node-of-a-move-is-retired-with-the-last-copy-of-a-group.md) |
| 441 | Only the voters hear of the new holder | Bug 533 |
| 442 | The outvoted copy is restarted, trimmed, written to, wiped, damaged, or damaged and mended before it can tell | Bug [534](../bugs/bug-534-damage-hides-the-verdict-on-an-outvoted-copy.md), when it stays damaged |
| 431 | 300 restores, each after a random bit in a table of heads, records or rows. Twelve are now a test | Every group was right or marked as damaged, and a bit among the heads cost no rows |
| 322, the entries that are spared | Reading: crashes, installs, new marks and write-offs after a mending | A log that filled between two looks at its size could lose one spared segment. That is closed, with no test, since the window is microseconds |
| 322, the original case | Run again after the fix of 450 | Bug [539](../bugs/bug-539-a-passing-read-error-takes-a-confirmation.md) |
| 491 | Reading: a second attempt after, during and without the first | Nothing |
