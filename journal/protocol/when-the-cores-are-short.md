# When the cores are short

*Why a rolling reboot failed users on nodes of one core, and why a power cut took twenty seconds to get over.*

## The problem

At 70% of saturation, [a rolling reboot failed 25,045 operations](../network/a-share-of-the-groups.md#results). We read every node's counters every two seconds. A reboot saturates the node that recovers and those that stand in for it.
Their pings are then late, and four mechanisms took that for something else. Each one's remedy cost more CPU.

1. **Catch-up took it for a full link,** and paused for up to 8 s after each reply. One node sat at a quarter of its core for ten seconds, with 30,000 stale groups. Another's last shards recovered after 45 s, where three are usual.
2. **Peers took it for a fault,** and suspended the lease. Each further late ping began the penalty anew. Three or four of five nodes had no lease for half a minute, and barrier reads rose from 900 a second to 45,000.
3. **A node took it for its own sickness,** and stood aside for six seconds: first the rebooted one, and then its stand-in. Each time, every group in use paid another takeover and another fence.
4. **Gateways took it for a reason to ask another node.** After a power cut all nodes struggle, so each call went to all five: 220,000 copies a second, for 34,000 calls.

## What was chosen

There is one new fact. The cores are *short* while two regions or more are saturated, and for two seconds afterwards. One saturated region is a sick node, whose work should move. With two, nobody has room for it.

Meanwhile, patience and leases are those of [full links](../network/full-links.md). No peer that can be heard is punished, nobody begins to stand aside, and catch-up ignores the pings' delay.
Apart from that, a gateway gives a further copy only to a node that is well and has room, unless the first is cut off, silent or down.

**The price** is that a region which goes dark during a shortage is found unhealthy after 700 ms instead of 350, and that its lease lasts a second instead of half.

## Trials

Each is one run of `quorate bench comeback --users 60000 --partitions 1 --reboot-every 12` on a very busy machine, with each node confined to one core. It saturated between 3,900 and 4,800 writes a second.
Other changes to catch-up and to the gateways landed between the rows.

| | Writes a second | Failed in the reboots |
|---|---|---|
| With [the backlog's window](../speed/a-backlog-gets-what-is-left.md) only | 3,400 | 66,106, and 35,774 |
| With 1, 2 and 4 mended, and fewer calls in a turn | 3,400 | 579 |
| With 1, 2 and 4 mended | 2,700 | 17,734, and 1,329 |
| With 3 too | 2,700 | 0, and 0 |

After a power cut, all shards had their leases again after 18 s or more before, and after about 10 s with 1, 2 and 4. We tried to tell 1, 2 and 4 apart with two clusters side by side, but those starved each other and their generators.
At 2,700 to 3,400 writes a second, a single cluster failed nothing from 10 s after it was ready, in four runs.
One of the two side by side failed 190 operations from 10 s after a power cut, and both failed over 15,000 in the reboots.

## On a quiet machine

`5d7bdb52` and `51c2c049` alternated on 32 cores, with three such clusters side by side, at 3,300 writes a second. We had meant that to be 70% of saturation. **It was 85%,** and beyond the old code's.

| Three runs each | `5d7bdb52` | `51c2c049` |
|---|---|---|
| Writes failed in the reboots | 35,387, 20,436, 20,826 | **51,963, 61,055, 24,549** |
| Reads failed then | 96,769, 77,981, 65,244 | 5,706, 253, 0 |
| Ready after a power cut, s | 12.6, 9.6, 12.4 | 8.8, 9.0, 8.0 |
| Failed from 10 s after that, until 24 s after the cut | 0, 0, 0 | 0, **1,029**, 0 |
| Failed while a region is slow | | 0, 1,097, 0 |
| Failed as it recovers, or around a stalled disk | | 0, 0, 0 |

The host was busy during the second new run. So a rolling reboot of one-core nodes needs more than 15% to spare, and the shortage now falls on writes. Each group in use pays a takeover, a fence and changes of its lease regions, there and back.

## At 70% of saturation

`1a5813f6` with [visitors that earn no lease](visitors-earn-no-lease.md) ran in the same way at 2,700 of 3,900 writes a second: `quorate bench comeback --writes 2700 --users 60000 --threads 5 --reboot-every 12 --seconds 10`,
with `--fault reboots --rest 8`, and with `--fault slow,stall,power --rest 13`. No answer was wrong.

| Three runs | |
|---|---|
| Failed while a region is slow or a disk stalls, or as either recovers | 0, 0, 0 |
| Writes failed in the reboots | **36,280**, 0, **26,302** |
| Reads failed then | **2,452**, 0, **18** |
| Ready after a power cut, s | 8.1, 6.8, 7.5 |
| Failed from 10 s after that, until 26 s after the cut | 0, **586**, 0 |

**So the rolling reboot is missed in two runs of three, and the power cut in one.** The host was busy in the first run. In the third it was not, but an operation took 170 µs before the fault, against 155 in the second.
A tenth of the speed thus decides between no failure and thousands.

A trace on a busy machine shows why writes bear it. From 2 to 6 s after a reboot, the cluster proposed about 2,600 slots a second, as it had before. But 1,300 to 1,500 were fences for the absent leader's readers, each after a takeover,
and about 750 changed lease regions. The window of commits holds neither back, so they displace writes. The old code shed the reads instead, and failed more operations in all: 86,000 to 132,000 at 85%, against 25,000 to 61,000.
These reboots are unannounced, and 12 s apart, so each begins while calls are still abroad from the last. Fewer changes of placement [spare a fifth](visitors-earn-no-lease.md#what-is-left). The rest needs one fence for all of an absent leader's groups.

## What failed

**Fewer calls in a turn while pings wait for over 60 ms** (`a` in [the patch](when-the-cores-are-short-trials.patch), which has the other switches too). It showed no gain beyond the noise, and when the delay had another cause, it cut the reads after a power cut to a third.

**A wrong guess:** that the rebooted worker's long turns came from one expensive step. Its profile is flat. It shares its core with two threads that apply what is fetched.

## What is left

After a power cut, up to 8,192 calls wait inside each worker for its shards, and all begin at once. Most then pay a fence, which would be needless a few seconds later, when [the old ballots are void](one-fence-for-a-shard.md).
Writes come back about ten seconds after the nodes are ready. A window on the calls in progress while shards recover should shorten that.
