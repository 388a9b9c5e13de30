# An independent record of the first fixes

The recorder of [version 12](an-independent-record-of-version-12.md), with more faults and checks, ran clusters of `91b13ed6`.

In nine runs (994 faults, 3,062,814 calls, 183,583 acknowledged commits), no acknowledged write or message was lost, no current read was stale, and transactions without a `read_time` had a strictly serial order.
A call or commit over several groups counts once for each, and faults include orders to move. Every run exits 1, for the complaints below. There were five cores, and the runs overlapped at their ends.

"Kept" speaks only of these records; the README's known issues break more. A known bug's number says that the symptom is the same.
[The patch](the-independent-recorder.patch) lists the additions. Of the 101 corruptions, the judge caught 98 on the calm record, and two were not reached in time. "A cursor skips a result" found no suitable read there or in f1, so **Q5 is only thinly exercised**: probably the reads now fit one reply of 4 MiB.
The new checks have no corruptions of their own. `standstill` stops only `CLOCK_BOOTTIME`. a1 used the earlier recorder.

| Promise | Verdict | Cases | Runs | Narrowed to |
|---|---|---|---|---|
| B1 | kept | 6,917 | a1, b1, c1, d1, e1, f1, g1, h1 |  |
| B2 | kept | 227,579 | all |  |
| B3 | kept | 96,096 | all |  |
| B4 | broken by 3650 (a1, calm, d1, e1, g1); 2533 (a1, b1, d1, e1) | 382,961 | all |  |
| B5 | kept | 1,172,932 | all |  |
| B6 | broken by 3053 (a1, b1, c1, calm, d1, e1, f1, g1) | 212,007 | all |  |
| B7 | kept | 13,834 | a1, b1, c1, d1, e1, f1, g1, h1 |  |
| B8 | kept | 201,595 | all |  |
| B9 | kept | 205,041 | all |  |
| B10 | kept | 12 | a1, b1, calm |  |
| B11 | kept | 400 | b1 | hundreds of stale groups |
| B12 | kept | 26,609 | a1, b1, c1, d1, e1, f1, g1, h1 |  |
| B13 | kept | 1 | b1 |  |
| C1 | kept | 245,152 | all |  |
| C2 | kept | 96,096 | all |  |
| C3 | broken by 3650 (a1, calm, d1, e1, g1) | 58,202 | all |  |
| C4 | kept | 873,044 | all |  |
| C5 | kept | 1,172,932 | all |  |
| C6 | kept | 200,460 | all |  |
| C7 | kept | 243,015 | all |  |
| C8 | kept | 490,093 | all |  |
| C9 | kept | 185,310 | all |  |
| C10 | kept | 60,426 | all |  |
| C11 | broken by 660/972 (probably) (a1) | 391,153 | all |  |
| C12 | kept | 778,960 | all |  |
| C13 | kept | 205,041 | all |  |
| C14 | kept | 265 | f1 |  |
| C15 | kept | 873,063 | all |  |
| C16 | kept | 96,784 | all |  |
| C17 | not exercised | 0 |  |  |
| C18 | broken by **4700** (b1) | 1,205,134 | all |  |
| C19 | kept | 2 | e1, g1 |  |
| GW1 | kept | 84,798 | all |  |
| GW2 | kept | 312 | all |  |
| GW3 | kept | 34,964 | all |  |
| GW4 | kept | 809 | a1, b1, c1, f1, g1, h1 |  |
| GW5 | kept | 23,455 | b1, d1, f1 | only that no connection is refused |
| GW6 | kept | 19 | a1, b1, d1, e1 |  |
| GW7 | kept | 1 | b1 | only a locked list |
| GW8 | kept | 39 | a1, b1, c1, d1, e1, f1, g1, h1 |  |
| X1 | kept | 34,668 | all |  |
| X2 | kept | 58,205 | all |  |
| X3 | broken by 3650 (a1, calm, d1, e1, g1); 2533 (a1, b1, d1, e1) | 340,914 | all |  |
| X4 | kept | 161,865 | all |  |
| X5 | kept | 476 | a1, b1, d1, e1 |  |
| X6 | kept | 19,749 | all |  |
| X7 | kept | 55,956 | all | known 3052 and 4003 did not show |
| U1 | kept | 117,630 | all |  |
| U2 | kept | 384,400 | all |  |
| U3 | kept | 87,395 | all |  |
| U4 | kept | 1,844 | a1, b1, d1, e1 |  |
| U5 | kept | 2,500 | all |  |
| P1 | kept | 34,723 | all |  |
| P2 | broken by **4700** (b1) | 8,436 | all |  |
| P3 | kept | 105 | b1, e1, f1 |  |
| Q1 | kept | 1,696,167 | all |  |
| Q2 | kept | 772,212 | all |  |
| Q3 | kept | 71,410 | all |  |
| Q4 | kept | 1,070,493 | all |  |
| Q5 | kept | 210 | all | few reads had several batches |
| Q6 | kept | 438,110 | all |  |
| Q7 | kept | 93,016 | all |  |
| Q8 | kept | 468,958 | all |  |
| Q9 | kept | 3,771 | all |  |
| Q10 | broken by 2533 (a1, b1, d1, e1) | 180,110 | all |  |
| Q11 | broken by 3501 (a1, b1, c1, calm, d1, e1, f1, g1, h1); 1840 (probably) (e1) | 20,120 | all |  |
| Q12 | kept | 199,230 | all |  |
| Q13 | kept | 1,078 | all |  |
| Q14 | kept | 12,864 | all |  |
| Q15 | kept | 45,626 | all |  |
| Q16 | broken by 135 (a1, b1, c1, f1, g1); 660/972 (probably) (e1) | 72,115 | all |  |
| Q17 | broken by 972 (probably) (a1) | 292 | a1, b1, g1, calm |  |
| Q18 | kept | 1,044 | all |  |
| W1 | kept | 4,374 | all |  |
| W2 | kept | 26,419 | a1, b1, c1, d1, e1, f1, g1 |  |
| W3 | kept | 946,617 | all |  |
| W4 | broken by 3504 (a1, b1, d1, e1, f1, g1, h1); 660/972 (probably) (e1) | 137,296 | all |  |
| W5 | kept | 347 | b1, e1, g1 | only revocations |
| W6 | kept | 15,304 | all |  |
| W7 | kept | 34,405 | all |  |
| W8 | kept | 8,037 | all |  |
| F1 | kept | 4,282 | all |  |
| F2 | kept | 4,343 | all |  |
| R1 | kept | 257 | all |  |
| R2 | kept | 34 | a1, b1, d1, e1, f1, g1 |  |
| R3 | kept | 25 | b1, c1, d1, e1, f1, g1 |  |
| R4 | kept | 46 | b1, d1, e1, f1, g1 | bit flips in at most two regions; no group lost everywhere |
| R5 | kept | 84 | a1, d1, e1 |  |
| R6 | kept | 66 | f1 |  |
| R7 | kept | 66 | h1 |  |
| R8 | kept | 369 | b1, c1, f1 |  |
| R9 | kept | 1 | b1 | only a clone; any failure counts |
| R10 | kept | 1 | b1 | only a running node; any failure counts |
| R11 | kept | 2 | b1 | one salvage, at rest |
| R12 | kept | 2 | e1 | only `serve`; no `diverged keep` |
| R13 | kept | 9 | all |  |
| R14 | broken by 660/972 (probably) (a1, e1) | 301,180 | all | judged by answers and exits, not by `status` |
| R15 | kept | 9 | all |  |
| R16 | kept | 22 | a1, c1, f1 |  |
| K1 | kept | 44,856 | all |  |
| K2 | kept | 45,141 | all |  |
| K3 | kept | 44,811 | all |  |
| K4 | kept | 8 | b1, c1, d1, e1, f1, g1, h1, calm | only damaged files |
| K5 | kept | 322 | b1, c1, d1, e1, f1, g1 | only `--discard-newer`, without a rival |
| K6 | kept | 16,096 | all |  |
| K7 | kept | 364 | b1, c1, d1, e1, f1, g1, h1 | only entities |
| K8 | kept | 23,452 | all |  |
| V1 | kept | 20 | c1, f1 |  |
| V2 | kept | 1 | f1 |  |
| V3 | kept | 4,914 | c1, f1 | calls without a transaction |
| V4 | kept | 22 | c1, f1 |  |
| N1 | kept | 96 | e1 |  |
| N2 | kept | 4 | e1 |  |
| N3 | kept | 20 | e1 |  |
| S1 | not exercised | 0 |  |  |
| S2 | kept | 3,528 | b1, e1, g1 |  |
| S3 | kept | 14,840 | b1, e1, g1 |  |
| S4 | kept | 468 | e1 |  |
| S5 | kept | 3,531 | b1, e1, g1 |  |
| S6 | not exercised | 0 |  |  |
| S7 | kept | 2 | e1 | only a page's `/reset` |
| S8 | kept | 1,315 | a1, b1, c1, e1, f1, g1, h1, calm |  |
| L1 | kept | 4,507 | all |  |
| L2 | broken by 660/972 (probably) (a1, b1, e1) | 1,696,167 | all |  |
| L3 | broken by **4701** (c1, e1) | 5,024 | b1, c1, d1, e1, f1, g1, h1 |  |
| L4 | kept | 60,901 | a1, b1, c1, d1, e1, f1, g1 |  |
| L5 | not exercised | 0 |  |  |
| L6 | kept | 1,388 | all |  |
| L7 | not exercised | 0 |  |  |
| M1 | not exercised | 0 |  |  |
| M2 | not exercised | 0 |  |  |
| M3 | not exercised | 0 |  |  |
| M4 | not exercised | 0 |  |  |

## The complaints

| Complaint | Times | Traced to |
|---|---|---|
| a commit got no answer from a running node | e1: 1 | e1: all at us-west-2, after its restart or a stalled disk. a1: 17.7 s, on saturated cores. Probably 660 and 972 |
| a commit without an id took over 12 s | e1: 11 | e1: all at us-west-2, after its restart or a stalled disk. a1: 17.7 s, on saturated cores. Probably 660 and 972 |
| a node that had heard no majority for 2 s did not refuse a current read at once | c1: 8, e1: 402 | **4701, new.** e1: the wait for the token list. c1: a node that had been started 2.6 s before, in its 5 s of grace |
| a node that had heard no majority for 2 s did not refuse a current read at once, without an ancestor | e1: 27 | **4701, new.** e1: the wait for the token list. c1: a node that had been started 2.6 s before, in its 5 s of grace |
| a read at a reply's read_time was refused as too old (eventual) | a1: 41, b1: 97, c1: 62, d1: 450, e1: 397, f1: 82, g1: 156, h1: 24, calm: 21 | 3501 |
| a read took over 7 s at a running node | a1: 1, b1: 17, e1: 304 | b1: all within 2 s of their node's 17 s pause. e1: 302 at one node, in the 35 s after its restart, with TLS; it logged overload. a1 and e1 saturated their cores. Probably 660 and 972 |
| a reply is not the state that its snapshot's version names | b1: 2 | **4700, new.** Both are provisional reads of one transaction |
| a reply's read_time was over 20 s old (eventual) | a1: 106, b1: 84, c1: 65, d1: 144, e1: 125, f1: 75, g1: 189 | 3501 |
| a reply's read_time was over 20 s old (strong) | e1: 1 | It was 25.5 s old, 2 s after that node's lease clock had stood still for 5.6 s. Probably 1840 |
| a rollback got no answer in 17 s from a running node | a1: 1 | e1: all at us-west-2, after its restart or a stalled disk. a1: 17.7 s, on saturated cores. Probably 660 and 972 |
| a transaction was aborted with no fault, although nothing that it had read changed | a1: 1 | The gateway said that it had expired or lost its node. The cores were saturated, and a gateway aborts after 350 ms of silence. Not proved |
| a watch had no heartbeat for 5 s | e1: 4 | e1: all at us-west-2, after its restart or a stalled disk. a1: 17.7 s, on saturated cores. Probably 660 and 972 |
| a watch had no heartbeat for 5 s at a gateway | a1: 9, b1: 15, d1: 7, e1: 56, f1: 43, g1: 23, h1: 1 | 3504 |
| as in 3650: a transaction with a read_time showed a commit, and lacked one that comes before it in every serial order | a1: 2, d1: 12, e1: 4, g1: 1, calm: 1 | 3650, by its symptom. The two examined in d1 are writes to a group that was only read |
| known, 135: a library's second copy applied again at a node | a1: 7, b1: 3, c1: 1, f1: 45, g1: 8 | 135 |
| known, 2533: with a query without an ancestor and a commit under way, a transaction with a read_time showed two states | a1: 22, b1: 1, d1: 3, e1: 8 | 2533 |
| known, 3053: a snapshot read showed part of a transaction over several groups | a1: 62, b1: 6, c1: 2, d1: 39, e1: 62, f1: 12, g1: 1, calm: 4 | 3053 |
| not so: the old release refuses a newer folder, and changes nothing | c1: 1 | The recorder expected another wording. Mended, and it holds in f1 |

A first attempt at c1 was stopped and discarded for three mistakes of the recorder: it killed its steady gateway and then repeated equal commits (GW4), asked an old node to upgrade, and expected the wrong wording for V2.

## The runs

| Run | Faults | Calls | Acknowledged | Flags |
|---|---|---|---|---|
| a1 | 80 | 542,583 | 28,216 | `-length 4m -bulk 0.2 -rate 0.5 -nodes-per-region 2 -partitions 4 -shards 32 -boost watches,inboxes,spans -faults move,move,move,move,dark,split,cut,one-way,slow,reset,hang,pause,stall,kill,kill,terminate,reboot,power,full,wipe,old-disk,index -rounds calm,storm,storm,lost,storm,two-down,storm,storm` |
| b1 | 96 | 409,030 | 31,259 | `-secure -supervise -salvage -length 200s -bulk 0.2 -rate 0.3 -projects 20 -circle 60 -crowd 1500 -set scrub_every_s=10 -set cache_mib=16 -faults dark,dark,split,cut,one-way,slow,reset,hang,pause,stall,kill,kill,terminate,reboot,power,full,wipe,old-disk,index,rot,rot,rot,rot,starve,starve,flood,flood,standstill,standstill -rounds calm,refusals,storm,storm,dark,clone,storm,no-majority,storm,lost,storm,two-down,storm` |
| c1 | 64 | 164,993 | 18,270 | `-old 729cc945/quorate -length 130s -bulk 0.1 -rate 0.25 -projects 8 -circle 30 -set stop_notice_s=2 -rounds roll,storm,roll-back,roll,upgrade,storm,storm` |
| d1 | 240 | 414,775 | 28,882 | `-supervise -length 300s -nodes-per-region 2 -shards 8 -partitions 2 -distance 0.2 -gap 0.8 -bulk 0.05 -rate 0.15 -boost spans -skip hot,twins,same-group-twins,copies,dawdlers,ids,past -projects 10 -circle 40 -crowd 600 -set scrub_every_s=10 -set cache_mib=8 -set rebuild_after_s=8 -faults move,move,move,move,move,move,move,dark,dark,split,cut,slow,hang,pause,stall,kill,kill,power,full,wipe,old-disk,rot,rot,rot,starve,flood,standstill -rounds storm,storm,lost,storm,storm,storm,storm` |
| e1 | 141 | 869,824 | 18,005 | `-secure -regions 3 -durable -nodes-per-region 2 -length 240s -shards 16 -partitions 8 -distance 0.2 -gap 0.9 -bulk 0.1 -rate 0.2 -boost spans,watches -skip hot,twins,same-group-twins,copies,dawdlers -projects 30 -circle 290 -crowd 3000 -set scrub_every_s=10 -set cache_mib=8 -set readers="all" -faults move,move,move,dark,dark,cut,one-way,slow,narrow,hang,reset,garble,pause,stall,kill,kill-all,power,power-all,full,wipe,old-disk,rot,rot,rot,starve,flood,flood,standstill,standstill -rounds single,storm,no-majority,storm,lost,storm,storm,no-majority` |
| f1 | 218 | 433,809 | 41,679 | `-old 729cc945/quorate -supervise -length 290s -gap 0.9 -skew 200ms -bulk 0.5 -rate 0.25 -partitions 4 -shards 32 -projects 8 -circle 30 -crowd 500 -set stop_notice_s=1 -set cache_mib=8 -set scrub_every_s=10 -faults clock,clock,clock,dark,dark,split,cut,one-way,slow,narrow,garble,hang,pause,stall,kill,kill-all,reboot,power,power-all,full,wipe,old-disk,usurper,index,rot,rot,starve,starve,flood,flood,standstill,standstill -rounds roll,upgrade,no-majority,bare-reboot,long-dark,storm,storm,slow-reboot,storm,storm,storm,storm,storm,storm,storm,storm,storm,storm` |
| g1 | 141 | 153,255 | 10,833 | `-secure -regions 7 -durable -length 170s -gap 0.9 -partitions 1 -bulk 0.1 -rate 0.2 -skip hot,dawdlers -projects 8 -circle 30 -set scrub_every_s=10 -set cache_mib=8 -faults dark,dark,split,cut,one-way,slow,hang,pause,stall,kill,kill-all,power,power-all,full,wipe,old-disk,rot,rot,starve,flood,standstill -rounds calm,storm,two-down,storm,storm,storm,storm` |
| h1 | 9 | 26,760 | 2,121 | `-durable -rounds bare-reboot -length 15s -bulk 0.3 -rate 0.3 -skip dawdlers` |
| calm | 5 | 47,785 | 4,318 | `-rounds calm -length 15s -bulk 0.3 -skip rings,tools` |

By hand: snapshot lookups, queries and counts went on through 66 s without any majority, and after a restart in it (C14).

## Leads

- In e1 one node answered up to 14 s late for 35 s after a restart, with TLS. Try that on idle cores: the clients' new connections may keep the overload going.
- In d1, which had no wrong wall clock, two nodes' stamps were about 0.8 s apart (commits 152745 and 152996). Lease clocks drifted by 2% and stood still there. That widens 3650 and 4003.
- Whether 4700's version can make `base_version` or `changes_since` miss a write.
- No fault in the recorder lasts over a minute, and 4701 shows that behaviour changes there.
