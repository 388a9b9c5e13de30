# Stores of twenty and thirty gigabytes

*A store of 20 GB converted under kills, and pages over twenty million entities were nearly as quick as over two. A store of 30 GB peaked at 1.34 times its size while its mail was replaced, where the aim is 1.3.*

2027-01-10. These are single runs of `158d1128`, built with `--release`, on a machine that was overloaded by other work. So the sizes and the answers count, and the times are rough.

## Replacing the mail in 30 GB

    quorate bench aged --mailboxes 8100 --half-random --phases replace,young --set cache_mib=128 --set history_s=10

The node had four cores, and took messages as fast as it could. The aim was stated for 60% of the cores, which would have taken over two hours.

| | Filling | Replacing every message |
|---|---|---|
| Tables at the end, GB | 29.8 | 34.3 |
| Disk bytes for each sent | 0.561 | 0.646 |
| Peak, over the filled size | 1.15 | **1.34** |
| Written bytes for each sent | 6.6 | 10.6 |
| Messages a second | 13,963 | 4,468 |
| CPU for a message, µs | 268 | 830 |
| The log at the end, GB | 1.6 | 1.4 |

**We had guessed that a larger store would have a lower peak** than [the 1.25 of 4.4 GB](a-bound-on-the-backlog.md), and it had a higher one. Readings of the folder every 10 s levelled off at about 1.2 within ten minutes, and then swung by 2 to 4 GB within a minute. That fits compactions which keep their inputs, and which grow with `cache_mib`, but we did not trace it.
The run was stopped at the start of the phase that deletes young mail, so that is not measured at this size.

## Converting 20 GB

`quorate serve` of `b299f29f` stored 3,040,000 entities with bodies of 1.5 to 12 KB, in 19.9 GB of blob files on a file system in memory. The new release opened that, was upgraded, and was then killed every 2 to 6 s.

The last blob file was gone after 45 kills, in 200 s, and the tables then took 17.0 GB. The store peaked at 27.4 GB, as far as one reading before each kill shows. Every tenth start was timed, at 0.3 to 0.5 s.
The old release's export before and the new one's afterwards had the same lines, by their count and the sum of their SHA-1 hashes.

## Pages over twenty million entities

A single node, with its files in memory, had mailboxes of 200 messages and two declared indexes, on `label` and `time` in either direction. Each query had no ancestor and random bounds, and its results were compared with those that the data's formula gives.
A figure is the median of 21 queries, in ms, with a slow Python client. There were three series without a restart, and three that each began just after a kill and a start.

| | 2 million | Just restarted | 20 million | Just restarted |
|---|---|---|---|---|
| The newest 20 before a time | 9; 8; 6 | 14; 17; 21 | 11; 12; 8 | 19; 12; 15 |
| The first 100 of a range | 20; 21; 26 | 30; 30; 25 | 32; 29; 20 | 34; 32; 27 |
| The first 50 of an `IN` of two | 27; 23; 22 | 17; 27; 25 | 29; 27; 23 | 30; 35; 27 |
| Five pages of 100, by cursors | 120; 79; 106 | 101; 102; 97 | 148; 170; 130 | 129; 148; 163 |

By the middle series of each, ten times the data takes 0.9 to 1.5 times as long. The client's share of those times hides some of any growth.
