# Overload at `a621a51b`

*An independent test compared the new admission, credit and fences with `b299f29f` on a quiet machine. Links, packets and waits have gained. Saturation, CPU and a flood's neighbours have lost.*

## In short

- **Of the seven scripts, two pass three times of three:** the narrow link (6104) and the packets (6150). The other five pass in no run at the prescribed load. `b299f29f` passes none.
- **`mail` costs 10% more CPU for an operation, and the most writes done are 19% fewer.** The ranges do not overlap. So "a saturation no lower than that of `b299f29f`" is missed.
- **A flood of wide commits slows a quiet project much more than before.** That is [bug 3124](../bugs/bug-3124-a-gateways-wide-commits-escape-their-share.md) again, in the form of [bug 5860](../bugs/bug-5860-expensive-work-can-fill-the-cores.md).
- At twice the saturation, 72 to 85% of it is done, where 90% was the aim.
- A slow region or path no longer slows commits (6350, 6351), and a lookup of four groups takes milliseconds (6251).
- No answer was wrong, and every read-back passed.

None of the losses has been traced. The two commits differ in much more than admission: tracing, packed tables and beats all cost or move CPU.

## The method

Both commits were built with `cargo build --release`, and ran in turn, three times each, without a warm-up. Each ran its own generator. The machine had 32 virtual AMD EPYC cores and nothing else to do, and its host took at most 0.4% of their time.
Four clusters ran side by side on eight cores each, with their data in memory and without TLS. Each region's node and gateway shared one core. There were 60,000 users, and 300,000 in 6102, which is fewer than 240 for each write a second.
A script is named after its bug, and was not changed. It runs `quorate bench mail` through gateways, at 65% of a given saturation. A failed *call* is an error other than `ABORTED` at a gateway. A failed *operation* was retried for 10 s in vain.

There were two sessions, each on a fresh machine. The first measured `edcfc15c`, and the second `a621a51b`, which was the newest commit 25 minutes later. Figures are in the order of the runs, and times are in ms.
"Unclear" means that the script found trouble before its fault, and gave no verdict. That is no pass.

## The scripts, at the best saturation found

Three searches with `b299f29f` found 3,136, 3,512 and 3,934 writes a second, and 40,000, 44,800 and 50,176 reads for a lone gateway. The best of each was used for both commits.
**That made the load harsher than 65%.** It was 2,557 writes a second, which is 82 to 92% of what the finer search below found for `b299f29f`, and six runs were unclear.

| | Aim | `b299f29f` | `edcfc15c` |
|---|---|---|---|
| **6100,** a gateway loses half its CPU: share done of what the rest allows | 80% | 16%; unclear; 32% | 51%; 42%; 44% |
| Failed operations, 10 to 16 s later | 0 | 197,062; unclear; 217 | 8,256; 28,383; 38,842 |
| Failed calls then | 0 | 200,351; unclear; 27,166 | 13; 7; 5,818 |
| **6101,** a minute of reboots: failed operations | 0 | 40,129; 92,542; 101,488 | 18,109; 71,297; 62,090 |
| Failed calls | 0 | 110,799; 321,719; 350,368 | 60,606; 305,020; 278,758 |
| Failed calls in the next 10 s | 0 | 105,193; 78,271; 114,197 | 90,086; 108,882; 119,839 |
| **6102,** a node is dead for 16 s: failed calls | 0 | 3,167; unclear; 29,487 | 0; 3,765; unclear |
| Write p99 | 800 | 3,174; unclear; failed | 1,202; failed; unclear |
| Failed calls after its return | 0 | 2,203; unclear; 37,184 | 0; 80,342; unclear |
| **6103,** twice the load for 6 s: share done | 85% | 68%; unclear; unclear | 80%; unclear; 77% |
| Failed calls in the burst | 0 | 17,658 | 2,139; 4,359 |
| Failed calls in the next 10 s | 0 | 14,298 | 20,523; 45,070 |
| Write p99 after those | 500 | 270 | 1,378; 5,554 |
| **6104,** a narrow link: share done of what it allows | 85% | 74%; 67%; 85% | **101%; 96%; 99%** |
| Read p50 | 200 | 3,559; 4,284; 3,224 | **92; 113; 97** |
| Failed calls, 10 to 16 s later | 0 | 26,268; 16,822; 17,680 | **0; 0; 0** |
| **6105,** a region is 500 ms further away: failed calls | 0 | 707; 3,169; 7,294 | 151; 5,306; 146 |
| Failed operations | 0 | 10; 62; 507 | 69; 1,108; 48 |
| Write p99 | 2,000 | 4,473; 6,603; failed | 5,546; failed; 5,120 |
| **6150,** TCP segments for a call | 1 | 1.42; 1.44; 1.44 | **0.30; 0.30; 0.31** |
| Home read p50 | 20 | 1.9; 1.9; 1.8 | 5.1; 5.3; 5.2 |

The new code refuses less during a burst, and pays for that afterwards. Its backlog was still there 10 s later in both runs that could tell.

## Three of them, at the worst saturation found

These runs were added to learn where calls begin to fail, and do not replace those above. The load was 2,038 writes a second, which is 65 to 73% of the finer search's figure for `b299f29f`, and 26,000 reads in 6100.

| | `b299f29f` | `a621a51b` |
|---|---|---|
| **6100:** passed | 0 of 3 | 2 of 3 |
| Share done | 32%; 44%; 62% | 68%; 85%; 94% |
| Failed calls, 10 to 16 s later | 280,880; 29; 15,317 | 0; 0; 0 |
| Read p99 then | failed; 3,109; 4,866 | 1,982; 12; 13 |
| **6101:** passed | 0 of 3 | 0 of 3 |
| Failed operations | 3,510; 865; 4,429 | 2,977; 19,547; 1 |
| Failed calls | 22,812; 13,623; 23,843 | 29,720; 94,017; 12 |
| **6102:** passed | 0 of 3 | 0 of 3 |
| Failed calls while it is dead | 18; 270; 0 | 2; 0; 1 |
| Write p99 then | 767; 1,290; 628 | 1,092; 856; 1,354 |
| Failed calls after its return | 311; 224; 0 | 0; 0; 0 |
| Write p99 then | 1,339; 923; 706 | 911; 896; 715 |

Reboots now either pass almost unharmed or tip the cluster over, and the worst run is the new code's. The three calls that 6102 failed match three refusals of large commits (`large_commit/links`).

## Saturation and CPU

One cluster ran at 2,145 writes a second for 18 s, of which the last 10 gave the CPU of nodes and gateways together. Then the load rose from 2,475 to 4,698, by 6% every 4 s.
The saturation is the highest step at which no operation failed, with a write p99 under 400 ms and a home read p99 under 100. It follows a longer load than the searches above, and is lower than theirs.

| | `b299f29f` | `a621a51b` |
|---|---|---|
| CPU for an operation, µs | 204; 194; 197 | 215; 220; 218 |
| Write p50 and p99 at that load | 85, 264; 84, 263; 84, 263 | 88, 272; 92, 268; 90, 271 |
| Saturation, writes a second | 2,948; 3,125; 2,781 | 2,781; 2,624; 2,781 |
| CPU for an operation there, µs | 175; 169; 190 | 194; 206; 191 |
| The most writes done in any step | 3,832; 3,721; 3,993 | 3,172; 2,961; 3,110 |
| Writes done in the last step | 3,282; 2,296; 1,788 | 1,384; 1,775; 1,852 |

This layout has five nodes with one worker each. It cannot show what beats save in a large cluster.

## Twice and five times the saturation

The five nodes shared two cores, so that the generator could offer that much. Three searches with `b299f29f` found 1,574, 1,574 and 1,762 writes a second, and the shares are of the best. The overload lasted for 10 s.

| | `b299f29f` | `a621a51b` |
|---|---|---|
| **Twice:** share done | 97%; 48%; 92% | 72%; 79%; 85% |
| Failed calls, 10 to 16 s later | 0; 0; 0 | 280; 8,591; 6 |
| Write p99 then | 292; 278; 267 | 912; 3,252; 332 |
| **Five times:** share done | 50%; 28%; unclear | unclear; 74%; unclear |
| Failed calls, 10 to 16 s later | 53,476; 20,872; unclear | unclear; 15,311; unclear |
| Write p99 then | 6,013; 8,110; unclear | unclear; 5,718; unclear |

Each unclear run had one or two failed operations, and no failed call, in the phase before the overload. So five times has too few runs for a comparison, and twice recovers worse than before.

## A flood beside a quiet project

One project flooded a gateway for 8 s, and another read and wrote single entities through the same gateway, up to 80 times a second. Alone, its median write took 68 ms and its read 1 ms. None of its calls failed in any run.

| The flood | | `b299f29f` | `a621a51b` |
|---|---|---|---|
| Commits of 500 groups, on 32 connections | The quiet project's median write | 68; 68; 67 | 295; 372; 415 |
| | Its median read | 1; 1; 1 | 129; 200; 149 |
| | The flood's commits | 106; 110; 90 | 207; 168; 199 |
| Commits of 60 KB, on 400 | Its median write | 322; 328; 279 | 551; 372; 302 |
| | Its median read | 45; 195; 59 | 209; 161; 52 |
| | The flood's commits | 6,898; 8,400; 6,849 | 4,996; 6,541; 6,288 |
| Commits of 200 KB, on 400 | Its median write | 81; 98; 79 | 401; 236; 104 |
| | Its slowest write | 269; 378; 719 | 2,859; 2,663; 450 |
| | The flood's commits | 1,492; 1,636; 1,559 | 1,497; 2,466; 2,085 |
| | The most memory of any process, MB | 1,225; 1,195; 1,295 | 1,236; 1,347; 1,409 |

So an import goes twice as fast without the shares, and its neighbour pays for that. We did not tell the shared core from the shared link as the cause.

## Waits, and space

| | `b299f29f` | `a621a51b` |
|---|---|---|
| **6350,** a delivery's commit beside a region that is 400 ms slower | 565; 565; 565 | 133; 133; 133 |
| **6351,** the same beside a path that is 1,500 ms slower | 1,164; 1,165; 1,139 | 99; 100; 99 |
| **6251,** a lookup of four groups | 98; 99; 99 | 10.5; 1.8; 2.4 |
| A query without an ancestor | 168; 169; 169 | 72; 71; 71 |
| **6200,** space freed when a quarter of the shards leave, and the script's seconds | 13%, 101; 12%, 127; 12%, 128 | 19%, 29; 20%, 29; 24%, 30 |

All four pass three times of three. 6200 stops as soon as an eighth is free, and `b299f29f` just reached that once.

## Not measured

Real disks, TLS, Google's clients, and a region's return after a long outage (bug 3069).
