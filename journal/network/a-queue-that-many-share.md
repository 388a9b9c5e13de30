# A queue that many share

*Each gateway took the queue that all had built for a longer path, and made room for it. Capping that ended the collapse in the rig. Seven rules about health and leases gained nothing beside it.*

## The problem

[The peak collapsed](../bugs/bug-6930-a-large-cluster-stays-collapsed.md), and we guessed that health and leases were too quick to give up. The nodes' logs show that it was not one common delay. The nodes that were found unhealthy in five seconds grew from 20 to 150 over 45 s, and one node's links were late by anything from 10 ms to 3 s.
In the third run, failures began in single sets of five nodes that share shards, and did so before any machine was restarted. Most of the sampled failures after that had spent their time at a peer.

## Reproducing it

**On the demo,** all of a node's packets went through one queue with a limited rate (`ifb` and `tbf` in a network namespace, with 200 bytes more for each packet). At 60% of the need, the queue grew from 60 to 400 ms in 15 s, leases ended, and calls went abroad.
**The gateways went on sending at the full rate while pings took 2 s.** That was the first loop. A link's window allows for twice its path, and learns the path anew when little of its own is unread. Behind others' calls, that is the whole queue.
The second loop showed only when the cores were short too. A saturated node reports the least delay of its links as its *lag*, which includes the queue before its machine, and gateways excused that as well.

**In the rig,** 15 gateways share each node (`gateway/src/rig/crowding.rs`). It has no leases or leaders, and collapses all the same.

## The gateway's rule

While a node says that its links are full, at most 50 ms beyond the shortest round trip counts as the path, and its lag excuses nothing. The rig offers 15,000 calls a second, and these figures are of its seconds 6 to 12.

| | Done a second | Failed | Done abroad | Median read, ms | Failed in 2 s, 6 s after the fault |
|---|---|---|---|---|---|
| All machines carry 70%: before | 8,065 | 31,708 | 11,806 | 2,144 | 8,466 |
| With the rule | 10,392 | 26,667 | 0 | 166 | 0 |
| The same with saturated nodes: the path's cap alone | 8,242 | 28,259 | 24,205 | 2,166 | Not run |
| With the rule | 10,421 | 26,695 | 0 | 166 | 0 |
| One carries 40% and the others 110%: before | 13,283 | 1,166 | 14,496 | 513 | 5,257 |
| With the rule | 14,243 | 4,799 | 5,625 | 92 | 0 |

The demo ran `mail` at 220 writes a second on two cores of a very busy machine, at opt-level 1. Its machines had 60% of their need for 20 s, and then 110%. The three ran side by side, with the nodes' rules below in the last two.

| | Before | The cap without the 50 ms | With them |
|---|---|---|---|
| Writes done a second in the fault | 35; 39; 41 | 68; 66; 90 | 50; 83; 49 |
| Failed calls then | 17,192; 16,228; 13,318 | 26,465; 25,824; 29,817 | 20,494; 25,618; 17,726 |
| Failed operations then | 4,563; 4,106; 3,288 | 4,796; 4,525; 5,561 | 4,361; 5,282; 3,289 |
| Failed operations in the next 10 s | 832; 639; 85 | 264; 188; 190 | 379; 398; 108 |

**So the demo shows no clear gain, and more calls are refused during the fault.** With five gateways the old code collapses only now and then. In one earlier run it still did 38 writes a second 10 to 16 s afterwards, beside 232 with the path's cap.
Without the 50 ms, gateways hold reads back before nodes hold commits back, which fails more calls for the same bytes.

## The nodes' rules

| Rule | Before | After |
|---|---|---|
| A call waits for a worker's memory, and gateways are told of that. With 1 MiB for calls and one node throttled for 3 s: refusals for `call/bytes` | 390; 281; 349 | 30; 32; 5 |
| Failed calls in the same runs | 81; 35; 71 | 28; 27; 2 |
| Reads overflow only if a majority has room, and other calls go abroad on the budget while several regions are saturated. Of 2,000 calls at once in a test, those that leave | All | None, and under half |

With five nodes on one core and a region that went dark and returned, **no gain is shown.** Failed calls were 8,621, 21,821 and 50,040 before, 16,777, 17,558 and 11,786 with the nodes' rules, and 15,759, 17,495 and 22,628 with all. Only the old code had a run in which reads collapsed.

## What it may cost

At first the cap also held while a node only had a backlog of commits. At five times the saturation of the cores, that version did 12,558, 9,447 and 10,394 reads a second, against 13,443, 13,018 and 13,015. Its failed calls were 27,766, 124,755 and 98,271, against 29,038, 67,879 and 59,684.
So the cap now needs full links. One pair of runs then did 11,862 and 12,198 reads, new and old, and failed 121,669 and 106,386 calls during the overload and the next 10 s. But two runs with only the lag's half of the rule did 15,198 and 9,524, so the machine's noise is as large as the loss, and its cause is not established. Bug 6602 is no better.

## What gained nothing

These are single runs, and [the patch](a-queue-that-many-share-trials.patch) has them by their letters. All seven together with the cap did 197 writes a second 10 to 16 s after the fault, where the cap alone did 232. Without the cap, e, f and g together stayed collapsed.

| | Rule |
|---|---|
| b | A home node that hears no majority behind full links keeps its calls, however long they wait |
| c | A node at which calls have been waiting may be silent for longer |
| d | A home's share is cut only if most other nodes have room. With b and c, this changed next to nothing in the rig |
| e | A peer behind full links serves no penalty for having been waited out |
| f | A peer behind full links is prompt for as long as it can be heard |
| g | Reads carry stamps of twice the age, so that leases count behind longer queues |
| h | Barriers ping a quarter as often behind a queue |

**The wrong guess was to tolerate lateness.** A queue that nothing bounds outgrows any patience, and one that is bounded needs none.

## What is left

The rules replaced only overflow's exception for reads. Outside tests, `admission` has 73 named constants and `gateway` 102, against 82 and 86 at `b299f29f`, and there are 14 classes. That misses the aim of half.
