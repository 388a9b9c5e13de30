# An independent record of closed times

[The recorder](an-independent-record-of-the-first-fixes.md), with [more checks](the-independent-recorder.patch), ran clusters of `d8a6ed7f`. Up to three runs shared six cores. `suite.sh` in the patch has their kinds.

In fifteen runs no acknowledged write or message was lost, and no current read was stale. At version 13, no single reply, export or restore showed part of a transaction. **Two restores to a time lacked acknowledged commits** (bug 4590).
"Held" speaks only of these records. A call or commit over several groups counts once for each, and faults include those of gateways and orders to move.

## The complaints

| Complaint | Traced to |
|---|---|
| A reply is not the state at its own `read_time` (c1) | **4940, new.** A snapshot lookup, with the trigger of 4590. Script: 2 of 2, control clean |
| A `read_time` over 20 s old | **4941, new** (the rest of 3501): on a healthy cluster, while a write is under way. Script: 2 of 2, control clean. Most cases in the runs are in or after a fault, which compatibility.md now allows and Q11 does not. They were not sorted one by one |
| A restored group lacks a commit (w2, 3 groups in 2 of 6 restores) | **4590**, which had been seen only in the simulator. Each commit was sent in a dark region, and acknowledged when that returned beside two dark ones |
| A `read_time` refused (w2) | **Not traced; see the leads** |
| Late answers: reads, commits, rollbacks, heartbeats, one late refusal (m2, u1, t1, c2, w2) | Probably 660 and 972: three runs shared six cores. m3 is m2's load and its long-dark round on quiet cores, and has none. Not proved for the others |
| No refusal at once in a node's first 5 s | The rest of 4701. limits.md now allows it, L3 does not, and no list has it |
| A snapshot read of one group failed without a majority (t1 27, u1 1) | All at a gateway within 1.5 s after its 22 s pause. Probably its guard against going backwards, which C14 allows, and in u1 a deadline that the pause used up. Not proved |
| The salvage failed, and the nodes stayed unready (s1) | The recorder's mistake: since 3104 a salvage with tokens needs `--keep-tokens`. Mended, and it holds in s2 |
| 135, 4602, 4604; before the upgrade 3053, 3501, 3650 | Known, by their symptoms. 4602 also shows with right wall clocks, since boot clocks differ by up to 4% and 0.5 s is not corrected |

## Changes to the judge

Stricter from version 13: each reply must be exactly the state at the time asked for or named; no single reply may be torn, whatever the clocks; versions follow the serial order;
an export is of one time; C7 (also at gateways) and F2 go by content. New: coins that empty groups, reads of several replies, mail (M1 to M3), S1, S6, drifting clocks, and the rounds `swap`, `longer-dark` and `long-outage`.
All 106 corruptions are caught. One, "a cursor skips a result", found no suitable read and was rewritten first. The checks of exports' times, sums, F2 by content, coins and mail have no corruption.

- **One allowance was added:** W8 lets a watch from too high a version get its `OUT_OF_RANGE` late while the group's messages may be waiting, only if it then comes, within 30 s. It took 7 s in s2. It has no corruption of its own.
- At version 13, what was called 3650 is called 4602, and still counts as broken.

Narrow: S1 is only `serve`; S6 only wrong and renewed certificates; M2 only equal UIDs in all regions; M3 only mail during darkness. "Old" times are at most six minutes old. The earlier report's other narrowings still apply.

## Leads

- **A false `FAILED_PRECONDITION` (Q10), in w2.** 49 queries without an ancestor were told that no region has the state, although no shard had moved and only one node had restarted. For 9, the same query at the same time succeeded later.
  A guess: `cover_the_rest` (node/src/router/gather.rs) takes one forgotten group as all of a node's shards, and each region had fetched another group whole. Darkening each region in turn under light load did not show it.
- By reading, 4940's period could let a snapshot lookup of several groups skip its cut and show part of a transaction. It was never seen.
- On saturated cores, m2 took 84 s to become ready after its last fault.

## The runs

| Run | Faults | Calls | Acknowledged | Outcome unknown |
|---|---|---|---|---|
| a1 | 95 | 275,705 | 20,261 | 0 |
| calm | 11 | 81,639 | 8,792 | 0 |
| c1 | 129 | 194,325 | 12,874 | 0 |
| c2 | 107 | 170,416 | 9,177 | 0 |
| m1 | 138 | 268,724 | 17,932 | 0 |
| m2 | 92 | 294,506 | 11,118 | 0 |
| m3 | 29 | 117,875 | 7,788 | 0 |
| l1 | 97 | 277,849 | 12,190 | 0 |
| s1 | 90 | 313,856 | 30,895 | 0 |
| s2 | 74 | 162,887 | 15,144 | 0 |
| w1 | 122 | 276,831 | 10,883 | 0 |
| w2 | 60 | 214,356 | 7,106 | 0 |
| u1 | 93 | 354,037 | 19,807 | 0 |
| t1 | 80 | 298,903 | 9,912 | 0 |
| v1 | 82 | 112,873 | 5,514 | 0 |
| All | 1,299 | 3,414,782 | 199,393 | 0 |

| Complaint | Times |
|---|---|
| a commit got no answer from a running node | m2: 36 |
| a commit without an id took over 12 s | c2: 1, m2: 12, w2: 1, u1: 2 |
| a node that had heard no majority for 2 s did not refuse a current read at once | m2: 1 |
| a node that had heard no majority for 2 s did not refuse a current read at once, in its first 5 s (what is left of 4701) | c1: 29, c2: 16, w1: 39 |
| a node was not ready 90 s after a heal | s1: 1 |
| a read took over 7 s at a running node | m2: 81, u1: 8, t1: 2 |
| a read_time was refused, although two regions have run undisturbed since | w2: 1 |
| a reply is not the state at its own read_time: it lacks an acknowledged write (eventual) | c1: 1 |
| a reply's read_time was over 20 s old (eventual) | calm: 1, m2: 2, l1: 1, s1: 1, w2: 1, t1: 1 |
| a reply's read_time was over 20 s old (eventual), within 10 s of a fault | a1: 18, m2: 1, m3: 31, l1: 54, s1: 5, s2: 3, w2: 5, u1: 2, t1: 6, v1: 10 |
| a reply's read_time was over 20 s old (strong) | t1: 1 |
| a reply's read_time was over 20 s old (strong), within 10 s of a fault | l1: 3, s2: 2, t1: 2, v1: 4 |
| a restored group is not in its last state up to the time | w2: 3 |
| a rollback got no answer in 17 s from a running node | m2: 23 |
| a snapshot read failed without a majority | u1: 1, t1: 27 |
| a watch had no heartbeat for 5 s | m2: 22, w2: 1, u1: 2 |
| known, 135: a library's second copy applied again at a node | a1: 2, s1: 2, s2: 12, u1: 3 |
| known, 3053, before the upgrade: a snapshot read showed part of a transaction over several groups | u1: 42 |
| known, 3501, before the upgrade: a read at a reply's read_time was refused as too old (eventual) | u1: 14 |
| known, 3650, before the upgrade: a transaction with a read_time showed a commit, and lacked one that comes before it in every serial order | u1: 1 |
| known, 4602: a transaction with a read_time showed a commit, and lacked an earlier one with a higher version | s1: 1 |
| known, 4602: of two commits that share no group, the later got the lower version | calm: 8, c1: 6, c2: 1, m1: 16, m2: 1, m3: 4, l1: 8, s1: 19, s2: 10, w1: 1, w2: 3, u1: 16, t1: 2 |
| known, 4604: a snapshot read failed without a majority | w2: 5, u1: 13, t1: 571 |
| known, 4604: a snapshot read failed without a majority, without an ancestor | w2: 5, u1: 4, t1: 21 |
| not so: a salvage succeeds | s1: 1 |

| Promise | Verdict | Cases |
|---|---|---|
| B1 | held | 19,830 |
| B2 | held | 232,543 |
| B3 | held | 79,448 |
| B4 | broken by 4602 (s1); 3650, before the upgrade (u1) | 350,444 |
| B5 | held | 956,744 |
| B6 | broken by 3053, before the upgrade (u1) | 451,485 |
| B7 | held | 39,660 |
| B8 | held | 236,986 |
| B9 | held | 206,237 |
| B10 | held | 16 |
| B11 | held | 800 |
| B12 | held | 108,197 |
| B13 | held | 2 |
| C1 | held | 290,547 |
| C2 | held | 79,448 |
| C3 | broken by 4602 (c1, c2, calm, l1, m1, m2, m3, s1, s2, t1, u1, w1, w2); 3650, before the upgrade (u1) | 74,895 |
| C4 | held | 747,443 |
| C5 | held | 956,744 |
| C6 | held | 400,537 |
| C7 | held | 894,839 |
| C8 | held | 703,317 |
| C9 | held | 244,475 |
| C10 | held | 65,747 |
| C11 | broken by 660/972, probably (m2) | 334,792 |
| C12 | held | 1,102,428 |
| C13 | held | 206,237 |
| C14 | broken by 4604 (t1, u1, w2); a gateway just after its pause, probably allowed (t1, u1) | 1,977 |
| C15 | held | 726,664 |
| C16 | held | 107,302 |
| C17 | not exercised | 0 |
| C18 | held | 1,325,323 |
| C19 | held | 2 |
| GW1 | held | 97,775 |
| GW2 | held | 458 |
| GW3 | held | 39,278 |
| GW4 | held | 571 |
| GW5 | held | 9,370 |
| GW6 | held | 2 |
| GW7 | held | 1 |
| GW8 | held | 53 |
| X1 | held | 92,368 |
| X2 | held | 83,303 |
| X3 | broken by 4602 (s1); 3650, before the upgrade (u1) | 303,235 |
| X4 | held | 127,164 |
| X5 | held | 306 |
| X6 | held | 128,037 |
| X7 | held | 272,618 |
| U1 | held | 99,112 |
| U2 | held | 274,948 |
| U3 | held | 167,242 |
| U4 | held | 348 |
| U5 | held | 1,190 |
| P1 | held | 30,608 |
| P2 | held | 9,708 |
| P3 | held | 447 |
| Q1 | held | 1,665,121 |
| Q2 | held | 1,093,881 |
| Q3 | held | 68,323 |
| Q4 | held | 827,507 |
| Q5 | held | 80 |
| Q6 | held | 739,822 |
| Q7 | held | 23,071 |
| Q8 | held | 214,676 |
| Q9 | held | 5,252 |
| Q10 | broken by an untraced refusal (w2) | 813,625 |
| Q11 | broken by 4941 (a1, calm, l1, m2, m3, s1, s2, t1, u1, v1, w2); 4940 (c1); 3501, before the upgrade (u1) | 1,462,203 |
| Q12 | held | 125,080 |
| Q13 | held | 512 |
| Q14 | held | 11,885 |
| Q15 | held | 40,219 |
| Q16 | broken by 135 (a1, s1, s2, u1); 660/972, probably (c2, m2, u1, w2) | 78,167 |
| Q17 | held | 238 |
| Q18 | held | 567 |
| W1 | held | 5,642 |
| W2 | held | 40,070 |
| W3 | held | 799,573 |
| W4 | broken by 660/972, probably (m2, u1, w2) | 184,435 |
| W5 | held | 306 |
| W6 | held | 23,432 |
| W7 | held | 41,894 |
| W8 | held | 9,547 |
| F1 | held | 5,775 |
| F2 | held | 302,509 |
| R1 | held, but for the mistake of the recorder in s1 | 219 |
| R2 | held | 20 |
| R3 | held | 8 |
| R4 | held | 6 |
| R5 | held | 63 |
| R6 | held | 66 |
| R7 | held | 132 |
| R8 | held | 433 |
| R9 | held | 1 |
| R10 | held | 1 |
| R11 | held, but for the mistake of the recorder in s1 | 4 |
| R12 | held | 1 |
| R13 | held | 15 |
| R14 | broken by 660/972, probably (m2); 660/972, probably (m2) | 250,814 |
| R15 | held | 15 |
| R16 | held | 10 |
| K1 | broken by 4590 (w2) | 68,482 |
| K2 | broken by 4590 (w2) | 68,904 |
| K3 | broken by 4590 (w2) | 68,990 |
| K4 | held | 15 |
| K5 | held | 522 |
| K6 | held | 47,163 |
| K7 | held | 551 |
| K8 | held | 62,842 |
| V1 | held | 5 |
| V2 | held | 1 |
| V3 | held | 1,374 |
| V4 | held | 7 |
| N1 | held | 48 |
| N2 | held | 2 |
| N3 | held | 10 |
| S1 | held | 1 |
| S2 | held | 2,653 |
| S3 | held | 9,331 |
| S4 | held | 1,845 |
| S5 | held | 2,655 |
| S6 | held | 3 |
| S7 | held | 1 |
| S8 | held | 807 |
| L1 | held | 2,295 |
| L2 | broken by 660/972, probably (m2, t1, u1) | 1,665,121 |
| L3 | broken by 4701 (c1, c2, w1); 660/972, probably (m2) | 33,397 |
| L4 | held | 76,230 |
| L5 | not exercised | 0 |
| L6 | held | 687 |
| L7 | not exercised | 0 |
| M1 | held | 1,595 |
| M2 | held | 36 |
| M3 | held | 16 |
| M4 | not exercised | 0 |
