# Runs of the check up to `ebd6ebc`

*Seeds, faults and failures, on one machine and on real ones.*

The runs below are older than `ebd6ebc`. [promises.md](promises-and-verdicts.md#verdicts) has those since.

## With workers and the vote log

Four runs at `00a1769` closed the work on those. **All four passed.** They add up to only 51 minutes, and ran side by side on 12 busy cores, so their load was light.

    quorate-check --length LENGTH --storm 12s --rate RATE --seed SEED [FLAGS]

| Seed | Length | Rate | Further flags | Faults | Operations judged |
|---|---|---|---|---|---|
| 8101 | 780 s | 300 | None | 217 | 316,588 |
| 8102 | 720 s | 300 | `--secure` | 124 | 276,437 |
| 8103 | 660 s | 250 | `--secure --calm 0 -- --set max_requests=24` | 94 | 197,417 |
| 8104 | 660 s | 250 | `--calm 0 -- --set max_requests=24 --set cache_mib=8 --set scrub_every_s=10` | 110 | 205,034 |
| All | | | | 545 | 995,476 |

The first two ran every hostile client, and the others only the six kinds that are not expensive. Nodes had one to four workers, and were started 489 times with
another number. Of the faults of disks, 31 of 62 power cuts tore the vote log, 37 of 70 full disks refused a write, and 5 of 17 damaged files were noticed before
they were wiped. Nodes answered 147,815 requests with revoked tokens, and honoured none outside the exceptions to promise 14.

Twelve runs at earlier states of the code added 44 minutes, 517 faults and 704,411 operations. **None found a lost write or a wrong answer, but three failed:**

| Failure | Cause | Fixed in |
|---|---|---|
| Seed 8016 broke promise 13 | A node without shards never restarted itself after its disk had been full | `b648d6a` |
| Seed 8011 refused ordinary calls in a calm spell | The machine was starved. A repeat showed the workers waiting for a core 70% of the time. The node before the rebuild coped better with that | Probably [bug 136](../bugs/bug-136-busy-cores-starve-large-requests.md), which is fixed. These seeds were not run again |
| Seed 8012: `cluster rebalance` took over two minutes | It moved 91 of 92 replicas in that time, on the same starved machine | Probably [bug 136](../bugs/bug-136-busy-cores-starve-large-requests.md), which is fixed. These seeds were not run again |

[The journal](checking-the-rebuilt-node.md) has the details, and the comparison on starved cores. The scripts of the outside audit were run with four partitions and
several workers, just before `b648d6a` and with its fix. Apart from faults 13, 44 and 46, none found its fault. Of those, only 46 is still open. The script for fault 48 could not tell: the replica
caught up, but [`bulk_write`](../../docs/limits.md) held the script's second project below the load that it requires. With that load spread over four projects, it passed.
A [test of the store](../bugs/bug-48-a-busy-large-group-never-catches-up.md) now shows that the fault is fixed.

## After the fixes for the outside audit

An independent check made 27 runs while the last fixes went in. **None found a lost write or a wrong answer. Three failed: two through faults of the
store, and one through a fault of the check.** All three faults are fixed. The five runs at `c20d1a4` passed, but they add up to only 17 minutes.

    quorate-check --length LENGTH --storm 12s --rate 600 --seed SEED [FLAGS]

| Commit | Seeds | Length | Minutes, summed | Faults | Operations judged | Runs that failed |
|---|---|---|---|---|---|---|
| `c20d1a4` | 7361 to 7365 | 170 s | 17 | 312 | 785,548 | 0 of 5 |
| `a3f6819` | 7351 to 7355 | 420 s | 40 | 990 | 1,847,697 | 0 of 5 |
| `a3f6819` | 7322, 7325, 7332 | 300 s | 17 | 448 | 773,857 | 0 of 3 |
| `a3f6819` | 7341, aimed at restarts | 330 s | 6 | 158 | 113,383 | 0 of 1 |
| `e5d611a` | 7331, 7332 | 600 s | 14 | 317 | 482,547 | **1** of 2 |
| `2de8ffa` | 7321 to 7325 | 840 s | 54 | 1,260 | 2,504,482 | **2** of 5 |
| `add2726` | 7311, aimed at `call-orders` | 240 s | 5 | 327 | 52,142 | 0 of 1 |
| `add2726` | 7301 to 7305 | 300 s | 29 | 659 | 1,249,927 | 0 of 5 |
| All | | | 182 | 4,471 | 7,809,583 | **3** of 27 |

These runs drew from every kind of fault and ran every hostile client, except for the two aimed ones. Up to eight ran side by side on 20 busy cores.
Nodes answered 1,694,258 requests with revoked tokens, and honoured none outside the exceptions to promise 14. No single cluster ran for more than 16 minutes.

| Seeds | Further flags |
|---|---|
| 7301, 7321, 7351, 7361 | None |
| 7302, 7322, 7352, 7362 | `--secure` |
| 7303, 7331, 7353, 7363 | `--secure --nodes-per-region 2` |
| 7325, 7332, 7355, 7365 | `--secure --readers none` |
| 7354, 7364 | `--readers all --optimistic-reads` |
| 7304; 7305; 7323; 7324 | `--readers all`; `--secure --optimistic-reads`; `--nodes-per-region 2`; `--secure --readers all` |
| 7311 | `--storm 8s --rate 100 --hostile call-orders --faults dark,cut,one-way,slow,pause,kill,kill-all,reboot` |
| 7341 | `--secure --rate 400 --hostile "" --calm 0 --faults full-disk,stop,kill,clone,revenant,power-cut,moves,readdress` |

| Failure | Cause | Fixed in |
|---|---|---|
| Seed 7322 at `2de8ffa` broke promise 13 | A node died of `SIGPIPE` while it restarted itself after a full disk | `eb53cb9` |
| Seed 7332 at `e5d611a`: a node still ran two minutes after `SIGTERM` | It restarted itself during its graceful stop, and so forgot the signal | `a3f6819` |
| Seed 7325 at `2de8ffa` reported a wrong query result | The check expected an entity to be gone although its delete had been told `ABORTED`. The store was right | `e5d611a` |

Each of those seeds was run once more after the fixes, and passed. A seed does not fix the timing, so the evidence for the two fixes to the store is their
regression tests, which fail without them. [The journal](the-review-of-the-fixes.md#the-closing-check-2027-01-01) has the details.

## Before the outside audit

These runs had no hostile clients, and fewer kinds of fault than the check has now. Every run at `e7c772b` passed.

| Commit | Runs | Time, summed | Faults | Ambushes among them | Operations judged | Wrong answers | Runs that failed |
|---|---|---|---|---|---|---|---|
| `e7c772b` | 8 | 2.42 hours | 2,667 | 62 | 16,962,623 | 0 | 0 |
| `2e651ed` | 8 | 2.07 hours | 2,526 | 61 | 15,196,269 | 0 | **2** |
| `1f1b138` | 7 | 2.12 hours | 2,739 | 68 | 19,236,336 | 0 | 0 |
| `b61c30e` | 7 | 2.04 hours | 2,704 | 59 | 19,195,441 | 0 | 0 |

An operation is an answered read (a transaction's reads count as one), or a commit with any outcome.
Reads that failed are not counted. No single cluster ran for more than about 18 minutes.

The two failures at `2e651ed` came with a small `max_requests`. Both runs were repeated at `e7c772b` with the same seeds and settings; the other six had fresh seeds.

- **The store's fault:** `cluster rebalance` failed because one overloaded node refused it. An order now waits for room.
- **The check's:** Porcupine ran out of time on a group with 19 writes that had been told that they did nothing. It now holds the store to
  those words, which is stricter, and that record passes.

At `e7c772b`, up to eight demos ran side by side on 24 cores and one disk, at 2,000 or 2,400 actions a second each. They covered all three reader policies,
optimistic reads, `stream_copies = "always"`, a `demand_window` of 1 or 2 and `catch_up_window = 0`, and started with one to three nodes a region. Four had a
`max_requests` of 24 to 64. Counters and logs were sampled every few seconds, so the first three figures are lower bounds:

| Path | Times |
|---|---|
| A request that an overloaded node refused was served by another region | 55,942 |
| A retry was held | 16,175 |
| A page of a group's state was fetched. No log said that one was refused | 986,908 |
| A write was told only that nothing was written, and was absent | 179,074 |

No group's queue was ever seen to fill, so shedding there is left to the simulator. No counter shows whether a large commit was refused
for want of a majority while it waited for room, a light read passed a backlog, or a job thread retired.

Of thirteen shorter runs at `b61c30e` and just before it, two failed. In one the judge reported promise 7 for a commit that was truly told that it had been
rolled back, and [it was corrected](independent-check.md#what-it-found). In the other, with `catch_up_window = 0`, the closing `verify` ran out of time
waiting for unused groups. It now [has them fetched](../membership/state-transfer-and-verify.md#verify).

In an earlier examination, of `5edb9ab`, two of 17 runs broke promise 13: shards stayed stuck when two disks were lost
just as a move ended, and when all other regions rebooted just after `cluster replace`. The first could also lose a
write. [Both are fixed](../membership/a-move-is-not-a-lost-disk.md), and the ambushes now aim at them.

## On real machines

Commit `6523fb3`, once each: five 4-core virtual machines in five sites with the round trips of
[benchmarks.md](../../docs/performance.md), TLS between them, 480,000 groups, and the clients on a sixth.

| Under 3,000 actions a second and 1% loss | Operations | Result |
|---|---|---|
| Wall clocks moved by up to six hours, a pause, a partition, and three power losses in all regions at once | 700,396 | Nothing lost, no wrong answer, replicas equal. Ready again about 8 s after each. Promise 7 was broken in 10 groups, by a bug since fixed |
| Power loss everywhere, then us-east and us-central cut off and destroyed amid acknowledgements | 228,947 | Passed, audited from the other three |

Storage and threads were then reworked, so we repeated the power losses at `7bc3f61`. Only five machines could be had: us-east and
us-central shared one, and the clients took another. In three of these five losses, all nodes froze within 3 ms of each other.

| With 1% loss, and 240,000 groups | Operations | Result |
|---|---|---|
| Four power losses everywhere, under 1,500 actions a second and `mail` at 800 writes | 256,256 | Passed, `mail` had no wrong answer, and replicas were equal. Good again 5 to 8 s after each start |
| Power loss everywhere, then those two regions cut off and destroyed, under 3,000 actions a second | 198,725 | Passed, audited from the other three |

`mail` at 2,000 writes and 16,000 reads a second for 40 s, with 1% loss each way on every WAN link, on five such
machines with clients in each site, at about `01b9a85`: no call failed, and 98.3% of home reads were local. The home commit's p99 is within three
times the floor, except that us-central **misses by 3 to 7 ms**, because of its users who also read in eu-east, 120 ms away.

| p50 / p99, ms | us-east | us-central | us-west | eu-west | eu-east |
|---|---|---|---|---|---|
| Three times the floor | 195 | 120 | 195 | 210 | 285 |
| With loss | 80 / 108 | 55 / **123** | 81 / 149 | 86 / 135 | 113 / 171 |
| With loss, but without [copies](../network/lossy-links.md) | 81 / 165 | 64 / 185 | 106 / 236 | 107 / 208 | 143 / 281 |
| With loss, again at `0acb770`, with the clients on the servers | 75 / 110 | 54 / **127** | 76 / 164 | 87 / 142 | 114 / 173 |
| Without loss | 75 / 92 | 50 / 106 | 74 / 138 | 83 / 134 | 107 / 162 |

These are commits with no other write to the group in flight. Packets there are up to 60,000 bytes and
go through tunnels, so an ordinary network would lose more of them at the same percentage.
