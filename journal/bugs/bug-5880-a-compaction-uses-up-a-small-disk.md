# Bug 5880: a compaction uses up a small disk

**Found by** the tests of [the rules for room](../storage/rules-for-room.md).

**How it showed.** Five disks of 839 MB had refused new data, with 280 MB in reserve. One node then met "No space left on device" in a checkpoint, and restarted itself. Nothing was lost.
In another run the refusal came at 327 MB of data.

**The cause.** A compaction's outputs take room beside its inputs, and count as fullness. The likely one is that of level 0, which takes all of that level whatever `max_compaction_bytes` says, and which grows while the cores are busy. That was not traced.

**The fix.** **This bug is open.** Smaller compactions and a larger reserve made it rarer. The next thing to try is to fail a compaction's write, and never a checkpoint's, while little is free.

**The test.** `clients_fill_every_disk_*`, under `unshare --map-root-user --mount` and with `--ignored`. Both fail.

**The cost.** A disk of under 5 GB keeps more than a tenth free.
