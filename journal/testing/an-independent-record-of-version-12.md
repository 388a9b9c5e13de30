# An independent record of version 12

An independent recorder and judge, which is not part of this repository, ran clusters of `729cc945` under faults. The names of promises, such as C19, are its own.

No acknowledged write or message was lost, no current read was stale, and transactions without a `read_time` always had a strictly serial order. Every run exits 1, for the complaints below.
The six cores were shared with builds; the machine's load was about 100 whenever it was looked at.

[A patch](the-independent-recorder.patch) tightens six of its allowances, and adds `-regions 3|7` (C19), narrow links, and probes of U5, Q13, Q18, L1 and L6. The probes cover a few cases of each.
The original judge misses all nine new corruptions. The new one catches all 101, on the calm record. The probes, C19 and the new check of an early `UNKNOWN` from `Rollback` have no corruption.
One rule was corrected: a `Rollback` that quotes a refusal rightly has `UNKNOWN`. It is now charged to C11 if it gives up within 9 s, and no longer to L4. r1 to r3 were judged before that.

| Run | Flags | Faults | Calls | Acknowledged commits |
|---|---|---|---|---|
| calm | `-rounds calm -length 15s -bulk 0.3` | 6 | 81,864 | 7,996 |
| r1 | `-length 7m -bulk 0.2 -rate 0.5 -nodes-per-region 2 -boost watches,inboxes` | 220 | 662,832 | 64,477 |
| r2 | `-regions 3 -length 6m -bulk 0.2 -rate 0.6 -partitions 4 -shards 32 -nodes-per-region 2 -boost watches -rounds calm,storm,dark,storm,no-majority,storm,two-down,storm,lost,storm,clone,storm,storm` | 241 | 639,365 | 59,779 |
| r3 | `-regions 7 -length 6m -bulk 0.2 -rate 0.5 -gap 0.9 -skew 200ms -rounds calm,storm,dark,storm,no-majority,storm,two-down,storm,lost,storm,clone,storm,storm` | 259 | 552,461 | 54,091 |
| r4 | `-length 5m -bulk 0.2 -rate 0.4 -gap 0.9 -durable -partitions 8 -shards 64 -set readers="all" -boost spans,watches,changes,inboxes -rounds calm,storm,dark,storm,storm,two-down,storm,bare-reboot,storm,clone,storm,lost` | 182 | 644,987 | 41,964 |
| r5 | `-length 4m -bulk 1 -rate 0.5 -gap 0.9 -nodes-per-region 2 -set readers="none" -set cache_mib=8 -skip indexed,wide,twins,same-group-twins -boost spans,inboxes -faults move,move,move,move,narrow,narrow,kill,dark,full,power,hang,pause -rounds storm,storm,storm,long-dark` | 155 | 853,853 | 55,193 |

The calm run used the original recorder. The tightened judge finds only 2533 and 3501 in it.

## The complaints

| Complaint | Times | Traced to |
|---|---|---|
| a commit without an id took over 12 s | r5: 3 | Just over the limit, in the overloaded run. Probably 972; not traced |
| a node that had heard no majority for 2 s did not refuse a current read at once | r2: 21 | The four shown were at a wiped node that had started cut off 2 s before, and took 2.6 s. `Worker::is_cut_off` needs a replica in good standing. Akin to 660; no script |
| a node that had heard no majority for 2 s did not refuse a current read at once, without an ancestor | r1: 51, r2: 22, r3: 10, r4: 21, r5: 80 | 3500 |
| a read at a reply's read_time was refused as too old (eventual) | r1: 66, r2: 34, r3: 30, r4: 46, r5: 33 | 3501 |
| a read took over 7 s at a running node | r4: 10, r5: 295 | r4: the four shown were sent to a node that had just been restarted (660). r5: the four shown had no node's fault near them. That run overloaded its cores, which is the likely cause (972), but is not proved |
| a read_time showed part of a transaction (txn) | r1: 1, r4: 2 | **4003.** The committing node's stamps were measured to be 0.14 to 0.3 s slow. One case in r4 also had a query without an ancestor (2533) |
| a refusal has the wrong code, or names no limit | r1: 3, r2: 1 | **4004.** All were `Rollback`s after a pause of 17 s. Charging them to L4 was the judge's mistake |
| a reply's read_time was over 20 s old (eventual) | r1: 60, r2: 22, r3: 53, r4: 33, r5: 131 | 3501 |
| a rollback gave up early at a refusal, after a fault of its node, as in 4004 | r5: 2 | At a gateway within 5 s of its own fault, in the overloaded run. It resembles 4004, but was not traced |
| a watch had no heartbeat for 5 s | r5: 2 | Just over the limit, in the overloaded run. Probably 972; not traced |
| a watch had no heartbeat for 5 s at a gateway | r1: 26, r2: 122, r3: 37, r4: 102, r5: 19 | 3504 |
| as in 3650: a transaction with a read_time showed a commit, and lacked one that comes before it in every serial order | r1: 1, r4: 4, r5: 5 | The symptom of 3650, not told apart from 3654 or 4003 |
| as in 3650: a transaction with a read_time showed a commit, and lacked one that comes before it in every serial order (after a wrong clock) | r1: 2, r2: 3, r4: 5 | The symptom of 3650, not told apart from 3654 or 4003 |
| known, 135: a library's second copy applied again at a node | r1: 29, r2: 31, r3: 50, r4: 156, r5: 3 | Known |
| known, 2533: with a query without an ancestor and a commit under way, a transaction with a read_time showed two states | r1: 3, r2: 4, r4: 9, r5: 18 | Known |
| known, 3052: a read_time showed part of a transaction that was under way | r1: 1 | Known |
| known, 3053: a snapshot read showed part of a transaction over several groups | r1: 54, r2: 41, r3: 26, r4: 108, r5: 103 | Known |
| known, 3503: a watch that began at a lock kept a version above its group's for 30 s | r4: 1 | Known |

## The verdicts of r1 to r5

"Held" speaks only of these records. Known bugs break more.

| Promise | In the records | Cases | Broken by a new script |
|---|---|---|---|
| B4 | BROKEN in r1, r2, r4, r5 | 370,862 | 4003 |
| B5 | held | 1,118,216 | 4000 |
| B6 | BROKEN in r1, r2, r3, r4, r5 | 227,296 |  |
| C3 | BROKEN in r1, r2, r4, r5 | 73,759 | 4000 |
| C4 | held | 851,733 | 4000 |
| C9 | held | 261,473 | 4001 |
| C11 | BROKEN in r5 | 374,602 | 4004 |
| X2 | held | 59,572 | 4000, 4001 |
| X3 | BROKEN in r1, r2, r4, r5 | 313,191 | 4003 |
| X7 | BROKEN in r1, r4 | 13,778 | 4003, 4005 |
| U4 | held | 1,089 | 4006 |
| Q2 | held | 1,038,605 | 4007 |
| Q10 | BROKEN in r1, r2, r4, r5 | 110,397 | 4005 |
| Q11 | BROKEN in r1, r2, r3, r4, r5 | 12,290 | 4002 |
| Q16 | BROKEN in r1, r2, r3, r4, r5 | 122,121 |  |
| Q17 | held | 627 | 4007 |
| W4 | BROKEN in r1, r2, r3, r4, r5 | 221,224 |  |
| W8 | BROKEN in r4 | 12,081 |  |
| L2 | BROKEN in r4, r5 | 1,643,283 |  |
| L3 | BROKEN in r1, r2, r3, r4, r5 | 17,112 |  |
| L4 | BROKEN in r1, r2 | 80,292 | 4006, 4007 |

These held too: B1, B2, B3, B7, B8, B9, B10, B11, B12, B13, C1, C2, C5, C6, C7, C8, C10, C12, C13, C14, C15, C16, C18, C19, GW1, GW2, GW3, GW4, GW6, GW8, X1, X4, X5, X6, U1, U2, U3, U5, P1, P2, P3, Q1, Q3, Q4, Q5, Q6, Q7, Q8, Q9, Q12, Q13, Q14, Q15, Q18, W1, W2, W3, W6, W7, F1, F2, R1, R2, R3, R5, R6, R7, R8, R13, R14, R15, R16, K1, K2, K3, K6, K8, S8, L1, L6.

Not exercised: C17, GW5, GW7, W5, R4, R9, R10, R11, R12, K4, K5, K7, V1, V2, V3, V4, N1, N2, N3, S1, S2, S3, S4, S5, S6, S7, L5, L7, M1, M2, M3, M4.

## Other runs, which found nothing

- Transactions of 3 to 500 groups and long queues in 17 projects, on ten nodes with four partitions. Once for 25 s with no fault, and once with `T=200 FAULTS=move,move,move,kill,dark,pause,power-off,wipe` (56 faults, 22 of them orders to move).
- About 240 acknowledged messages each time, whose senders were never read, while their one or two regions went dark or two were killed. All arrived within 6 s.
- 120 senders of 1,000 messages each did not delay another project's messages, with no fault.

## Read

- The fixes of 2531, 2532, 2640, 1760 and 1761: nothing found, by reading only. That of 2533 has the hole 4003.

## Leads

- A watch never refuses a version from the future while its group `is_unfinished`. That includes a stuck outbox and a `Waiter` whose sender has gone, and not only a lock. The fix of 3503 should cover them.
- `founding_head` forgets deletions, so in a restored cluster `base_version` 1 may pass for an entity that was created and deleted.
- 4006 within the fault budget: any receiver that takes seconds to answer should do the same.
- The late answers of r5, again on idle cores. L3 at a node that starts empty and cut off.
- Still untested: clocks that stand still, tokens, damaged files, and queries without an ancestor over thousands of groups under faults.
