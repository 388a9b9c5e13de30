# Disks and the upgrade

An independent test read the rules for room, the log's retention, packed tables, the sweep, the backup's new bases and the region's rebuild, and tried them on real processes. It had two cores of a busy machine, so each run was made once, and with little data.

Clients wrote, replaced and deleted entities over HTTP, some in transactions over two groups. They noted when each commit was sent and acknowledged. Every export, and every restore to a time, was then compared with what that record allows. No run lost anything or gave a wrong answer.

## What it found

| Bug | | State |
|---|---|---|
| [5971](../bugs/bug-5971-deletes-free-nothing-in-an-older-store.md) | A full store of the last release freed nothing when clients deleted, so writes never resumed | Fixed |
| [5970](../bugs/bug-5970-a-conversion-stops-all-writes.md) | A conversion could take the disk to where commits are refused | Fixed |
| [5840](../bugs/bug-5840-an-erased-groups-record-keeps-keys.md) | An erased group's record kept keys | Fixed |
| [5972](../bugs/bug-5972-a-small-rest-waits-for-the-pass.md) | A test of the sweep depends on the order of compactions | Fixed |

The first two lie between two designs, each of which had been tested alone. Our first try at them showed neither, because each commit wrote to one group. A blob file then holds few groups, and goes early in a pass. They showed once each file had a hundred.

## The runs

| Run | Result |
|---|---|
| Five nodes of the real `b299f29f`, with an encrypted backup and under load. They went to this release one by one, back, and forth again. One disk was wiped on the way up, and one on the way back | Right at each stage. Until `cluster upgrade` the backup had only format 1, and the old release verified it |
| Then `cluster upgrade`, and 14 kills | Right. All stores were converted. The backup restored to six times, on both sides of the upgrade |
| The old release on that data | It refused the store, and left every byte as it was. It also refused the backup, even for a time before the upgrade |
| A single node's store and backup of `b299f29f`, with a retention of 20 s, eight kills, and then a new key | Groups that were never touched again restored from the earliest time, from the latest, and with the new key |
| A conversion of 135 MB, with six bad bits in one node's blob files and twelve kills of another. Then ten bad bits in the packed tables of two nodes of three | All was repaired, and right without the third node. The bad blobs held their conversion up for over a minute |
| 15 nodes, with six in each of two regions. Wiped nodes handed their shards over: two at once among kills, one before a second wipe and a dark region, one before a power cut everywhere, and one whose heir was wiped | Right each time, and every node returned by itself. A backup with a retention of a minute had no gap |
| Markers on three idle nodes with a backup, and `erase_within_s = 40` | They had left the logs after 60 s, and the unpacked tables and the manifest after 91 s, but for bug 5840 |
| Three disks of 450 MB, filled through a gateway, and killed | Right. The refusals came and went at about half of the disk, with each compaction ([bug 5880](../bugs/bug-5880-a-compaction-uses-up-a-small-disk.md)) |

After the fixes, the runs with five nodes and with markers were made again. Both were right, and the erased keys had gone.

## Smaller things that it left

- An idle node goes on filling its log with zeros while that is kept for a backup that lags. That came to over 1 MB a second with `erase_within_s = 40`, and is a few segments a day with the default.
- For a short while after a restart, and with a short `erase_within_s`, the status says that the backup lags although it does not.

## The tests that had been changed

Those of bad blocks now put large rows around the group that they spoil, and spoil tables in place of blob files. Their assertions are as strict as before, but the product is not: a bad block of a packed table costs a few neighbouring groups too, as the documents say. No process test has a bad blob any more. The store's own tests do, and so did the run above.

## Not tried

It did not try wrong clocks, S3, a backup of over 16,384 files in a shard, or a store of more than 1.5 GB. Shards moved only in the rebuilds, whose space was not measured, and the region's rebuild was not run in a mixed cluster. Lost votes were looked for only through lost writes.
