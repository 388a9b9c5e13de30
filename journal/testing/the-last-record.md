# The last record

*Nine runs of `73561866` lost no acknowledged write or message, and had no stale current read. They found one new wrong answer, bug 5233. The verdicts rest on them.*

[The independent recorder](an-independent-record-of-the-first-fixes.md) ran with [its patch](the-independent-recorder.patch), for 43 minutes in all, audits included. Two runs shared six cores of a busy machine, but `secure` and `upgrade2` were the only record there.
Every run exits 1, if only for bug 4602. A call or commit over several groups counts once for each, and faults include those of gateways and orders to move.

| Run | Faults | Calls | Acknowledged | Outcome unknown |
|---|---|---|---|---|
| secure | 94 | 334,092 | 36,179 | 0 |
| clocks | 105 | 213,270 | 9,897 | 0 |
| upgrade | 100 | 557,843 | 37,934 | 0 |
| moves | 121 | 246,117 | 12,404 | 0 |
| swaps | 119 | 250,767 | 10,471 | 0 |
| three | 89 | 202,043 | 10,369 | 0 |
| durable | 73 | 221,143 | 10,426 | 0 |
| seven | 87 | 133,839 | 8,291 | 0 |
| upgrade2 | 86 | 300,557 | 24,831 | 0 |
| All | 874 | 2,459,671 | 160,802 | 0 |

A run's flags are those of its kind in the patch's `suite.sh`, and these:

| Run | Further flags |
|---|---|
| clocks | `-boost coins,spans,repeats` |
| upgrade | `-old 729cc945 -length 320s -rounds storm,roll,roll-back,roll,upgrade,storm,no-majority,swap,storm,storm,storm` |
| upgrade2 | The kind `upgrade`, with `-old 729cc945 -length 160s -rounds roll,upgrade,storm,swap,storm,storm` |
| durable | The kind `swaps`, with `-durable -boost coins,repeats -restores 6 -length 150s -rounds bare-reboot,swap,no-majority,swap,storm -gap 1.5 -faults power-all,kill-all,step-all,dark,cuts` |
| seven | `-rate 0.12 -faults clock,drift,step,step-all,dark,dark,split,cuts,cuts,one-way,slow,hang,pause,stall,kill,power,wipe,old-disk,full` |

`upgrade` began with five nodes of `729cc945`, under load and with a backup in a folder. It restarted one node at a time with the new release, rolled back, went forward again, and ran `cluster upgrade`. Its time then ran out after one storm.
So `upgrade2` went forward once, and had 90 s of faults and a rolling restart afterwards. Both ended with the loss of two regions and five restores. All gateways were of the new release, and neither run had TLS.

## The complaints

| Complaint | Times | Traced to |
|---|---|---|
| A snapshot reply is not the state at its own `read_time` | upgrade2: 2 | **[5233](../bugs/bug-5233-the-upgrade-returns-before-every-node-knows.md), new.** Both were at one node, within 25 ms after `cluster upgrade` had returned |
| A gateway's clients got `UNAVAILABLE` in a rolling restart | upgrade: 78 | All name a limit on processor time, and say that they did nothing. That is the symptom of 3066 and 972. `upgrade2` had none, on quieter cores. The cause was not proved |
| A new token got `UNAUTHENTICATED` | secure: 1 | The node had just been paused with its clock, so probably 1400, whose entry lacks this symptom. `token create` waits until absent nodes' lists have expired, and six tries with a plain pause or a dark region were right |
| A snapshot read of one group failed without a majority | three: 72, durable: 45 | 5231. All were at gateways, in outages that killed nodes. The gateways' choices of nodes were not examined |
| One of several groups, or without an ancestor, did | three: 190, durable: 108 | 4604, by its symptom |
| A reply's `read_time` was over 20 s old, within 10 s of a fault | 132, of which 96 in upgrade | The rest of 4941, and 5311, or 3501 before the upgrade. The manual now allows it, and promise Q11 does not. They were not sorted one by one, and faults were seldom 10 s away |
| The later of two unrelated commits got the lower version | 98, in all runs | 4602, by its symptom |
| A library's second copy applied again at a node | secure: 2, upgrade: 20, upgrade2: 1 | 135 |
| A gateway's watch had no heartbeat for 5 s | upgrade: 17 | All before `cluster upgrade`, beside nodes of `729cc945`, for which 3504 is not fixed |
| Torn or old reads at version 12 | 3053: 366, 3501: 50, 3650: 9, 3052: 4, 2533: 1 | Those bugs, by their symptoms. Their fixes need `cluster upgrade` |

## Promises that need no record

`others.py` in the patch checks these.

- **L5.** Three nodes with `cache_mib = 16` held at most 184, 189 and 190 MiB after 200,000, 400,000 and 600,000 groups. Then 600 clients sent, half sent or left unread 3 MB each, for 30 s. The peak was 927 MiB.
- **M4.** All 17 steps of the README's example, the tutorial and the mail example worked, with the commands of `make demo` and `make mail` given directly. The packages were not tried.
- **L7,** at `508ef70c`. An idle `serve` still had three deleted values after 83 minutes (5232). Two stores with one write a second had lost them after 30.
- **C17 was not exercised.** At `508ef70c`, changing a group's version in one or two nodes' memory made no replica differ.

## Earlier runs

`calm` and `seven` were of `8f8f64a8`, `clocks2` and `secure2` of `63f676f8`, `swaps2` and `secure3` of `b4f7a9c3`, and the rest of `508ef70c`. `swaps` was like `durable` above. None lost a write, or gave a wrong answer of a new kind.

| Run | Faults | Calls | Acknowledged | Outcome unknown |
|---|---|---|---|---|
| calm | 10 | 79,766 | 8,504 | 0 |
| clocks | 108 | 233,421 | 8,084 | 0 |
| clocks2 | 103 | 211,097 | 8,183 | 0 |
| long | 89 | 269,164 | 11,584 | 0 |
| moves | 97 | 244,374 | 12,434 | 0 |
| secure | 72 | 282,375 | 18,348 | 0 |
| secure2 | 71 | 336,279 | 22,583 | 0 |
| secure3 | 69 | 213,488 | 24,204 | 0 |
| seven | 92 | 124,067 | 7,658 | 0 |
| swaps | 68 | 217,474 | 9,524 | 0 |
| swaps2 | 132 | 280,473 | 12,542 | 0 |
| three | 89 | 199,743 | 8,953 | 0 |
| upgrade | 60 | 289,452 | 20,446 | 0 |
| All | 1,060 | 2,981,173 | 173,047 | 0 |

| Their other complaints | Traced to |
|---|---|
| 538 snapshot reads of one group failed without a majority (swaps) | Most were at gateways: **5231, new.** The rest, 43 in three and 11 in upgrade, were probably 505 and 987, or stalled disks. Not proved |
| Late reads (380), commits (27), rollbacks (2) and heartbeats (16), and slow commits beside a dark region (clocks, secure, secure2) | Probably 660 and 972. Demos, a benchmark or the judge's own test shared the cores. Two runs of `secure` by themselves had none |
| A gateway's watch was silent for 5.3 s as its region was cut off (moves) | **Not traced.** The cluster was at version 13 |
| One was silent for 5.8 s (upgrade) | 3504, before the upgrade |
| One `read_time` was over 20 s old with no fault near (secure) | **Not traced.** The cores were overloaded |
| A transaction with a `read_time` lacked an earlier commit with a higher version (moves 2, swaps2 1) | 4602 |

The 49 false refusals of [an earlier record](an-independent-record-of-closed-times.md#leads) led to **5230**, whose script gives the same refusal in two runs of two. It passed once at `b4f7a9c3`. That the 49 had this cause was not proved.

## Changes to the judge

No check was changed, and no allowance added.

- The recorder crashed with `-old`, because it sought coins that it had never made. It now makes them after the upgrade, and seeks none in a restore to an earlier time.
- The judge caught 105 of its 106 corruptions. "A scan misses a group" had picked a group that was emptied during the scan, which may be left out. It now drops all of that scan's mail groups, and is caught.
