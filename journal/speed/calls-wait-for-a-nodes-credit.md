# Calls wait for a node's credit

*Each answer already says how long it waited for admission, and that sizes a project's credit. Bursts fail almost nothing, and nodes refuse almost nothing. Reboots gained nothing, and there are more constants than before.*

## The problem

At twice the load for 6 s, which leaves under 2 s of work, `99eddadd` failed 3,170 to 5,600 calls. At five times saturation, its nodes refused 146,000 in 20 s. Each refusal costs a node a call, and brings the client back at once. A call that stands in a node's queue cannot go elsewhere either.

## The design

| Question | Choice | Other options, which were not built |
|---|---|---|
| How does a node size the credit? | By the wait that each answer reports for `quorate top`. A gateway keeps that at 300 ms. No message changes, so `8ca22a63`'s nodes and gateways need nothing | A number in the pong needs a count for each link and project, across workers |
| How do projects share it? | The node's queues are fair, so only a flood sees a wait. Projects take turns on a link | A second fair queue in the gateway |
| Who goes next? | The oldest, while all that wait would leave within 2.5 s, or 1 s on a narrow link. Otherwise the newest | The newest alone fails a burst, and the oldest alone makes an overload slow |
| What of retries? | The gateway knows them by their hash, as a node does. Their credit aims at a wait of 15 ms | The latest deadline first would favour clients with long deadlines |
| When does a call move? | After twice the usual time of a call, if its node says that it is full and another has room | |

## In the rig

| | `99eddadd` | Now |
|---|---|---|
| Twice and five times saturation, seconds 6 to 10: read p99, ms | Up to 3,000 | Under 600 (372 and 341 in an early form) |
| One machine carries 40% of its calls, and the others 120%: failed calls | About 250 | 0, and 43 in a form without moves |
| A node has time for half of its calls while a region is out | 7,867 in a form without moves | 0 |
| A gateway's network carries a fifth of its load: median read, ms | 591 | Under 200. Four seeds of a late form gave 61, 307, 67 and 250 |

The last row is the gain of another change: a further link to a node now begins with the path of the first. It had taken the standing queue for its path.

## On real processes

`mail` ran through gateways, with each region on one core, or with five nodes on two cores for the overloads. The cores were reserved, but the machine's load average was about 100, and three runs had no verdict because their load was not carried before the fault.
**These are single runs of several builds.** Only the rows that say so ran side by side, and the later builds have other changes of that day. No answer was wrong. `99eddadd` saturated at 4,406 and 1,762 writes a second.

| | `99eddadd` | With credit |
|---|---|---|
| Twice 2,535 writes a second for 6 s, side by side: failed calls | 3,170 | 3, which were [large commits](../bugs/bug-11702-large-commits-fail-in-every-burst.md). A later run had 0 |
| Writes done a second, and their p99 in ms | 3,880; 6,259 | 4,400; 1,513 |
| Twice 2,864: failed calls | 5,600 | 0; 2; 63 |
| Twice saturation for 10 s: its writes that were done | Not run | 127% |
| Five times 1,145 for 10 s: the same | 90% | 94%; 119% |
| Refusals by nodes | 146,225 | 193; 1,080 |
| Write p99 in the next 10 s, ms | 9,191 | 1,380; 1,407 |
| Reboots in turn at 2,535, side by side: failed calls; write p99; read p99 | 0; 1,041; 329 | 1; 1,212; 425. A later run had 0; 1,937; 603 |
| Reboots at 2,864: failed operations | 175 | 23,651 and 15,554, in early forms on a busier machine |
| A node is dead for 16 s: failed calls | 1, at 2,864 | 0, at 2,535 |
| A region is 500 ms further away: failed calls; write p99 | 6; 3,359 | 7; 2,810, and at 2,535, 8; 3,195 |
| A gateway loses half its CPU: read p99 meanwhile | 710 | 20 |
| A link carries 77% of its load: share of that done; median read | Not run | 99%; 135 |

The cost for a call was not measured by itself. At a calm load, the gateways took 90 to 97% of a core before, and 94 to 104% in most runs after, but the two were not built alike.

## What failed

- **One credit for reads and one for commits.** Both kinds pass one queue, so their split was arbitrary. Commits took all, and 40% of the calls were done. Reads now size a credit for all calls, and a commit's further wait sizes one for its kind.
- **Cutting the credit to what is unanswered.** Answers come in batches, after which that is nearly nothing. One gateway sent a third of its calls for seconds.
- **Moving any call that waits.** Merely looking for another node dialed it. Its first ping met the gateway's own queue and took that for its path, so it seemed idle, and the shares sent up to two thirds of all calls abroad. Comparing the two nodes' delays did not help, for the same reason.
- **Never letting a new call pass a waiting one.** Two tests of latency missed their limits by 6 and 7%. Both vary by more than that between seeds. A new call now passes while its node is not full.
- **Letting only a late ping lengthen a path.** It helped some seeds, and harmed others.

## What went

A home's share of the shards in which it is behind (`while_behind`) and `relieves` are gone, with three constants. That share only ever grew, and sent calls to a region that was still catching up. Such a home now gets a call only if no other node has room, or the way abroad is full.

The credit adds six constants. So the top-level constants of `admission`, `turn`, `route` and `gateway/cluster` went **from 175 to 178.** The other guards stay. `retries.rs`, `TARGET_OF_RETRIES` and overflow still serve direct clients and earlier gateways, and `hurry_home` serves a full way abroad. We did not try to delete those.

## What is left

- **Reboots close to saturation.** A node that lags says that its links are full whenever commits wait, even for its cores. Its gateway then takes the lag for a queue on the link, and sent a fifth of its calls for seconds while the node's own queue was empty. A pong that names the node's own delay would tell the two apart.
- **A slow region misses a write p99 of 2 s.** Its transactions take 1.4 s, and a tenth of them meet a conflict and run again. Those alone are 2% of the cluster's writes.
- **Latency is normal 10 s after an overload, and not 5,** since clients repeat their calls for that long.
- [Bug 11700](../bugs/bug-11700-a-short-stall-of-a-nearly-full-link-fails-calls.md).
- A flood of direct calls in the same project can keep a node's queue above 300 ms, and then takes most of the gateways' credit. That was not measured.
