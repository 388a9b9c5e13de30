# Results up to `c64d4c4`

*Every benchmark run from the baseline to that commit, with its misses.*

What we measured, with the commands, and where it misses the target. [benchmarks.md](../../docs/performance.md) has the rules.
Latencies are in ms. No answer was wrong in any of these runs.

## What the fixes since `ebd6ebc` cost

This compares `ebd6ebc` with `bc88346` in three alternating runs on an idle virtual machine with 32 AMD EPYC cores. Each figure is the median, with the range in brackets. Times are in milliseconds.
Only the fixes of bugs 1082 and 1084 came later. Nothing was tuned, and the peak throughput was not measured. These workloads have only small reads, so they do not show what [evaluating a large read twice](../bugs/bug-990-a-bit-flips-while-a-read-is-evaluated-or-a-commit-encoded.md) costs.

    quorate bench mail --users 120000 --writes 2000 --seconds 15
    quorate bench hot --scenario events,counter,contended --seconds 8

| | `ebd6ebc` | `bc88346` |
|---|---|---|
| Write transaction, p50 | 74.6 (74.4 to 74.9) | **167** (167 to 171) |
| Write transaction, p99 | 228 (228 to 229) | 333 (332 to 353) |
| Write transaction from home, p99 | 131 (130 to 131) | **330** (324 to 340) |
| Current read from home, p50 | 0.65 (0.58 to 0.68) | **1.51** (1.41 to 1.99) |
| Current read from home, p99 | 7.1 (6.2 to 7.5) | **27.9** (24.6 to 31.7) |
| Home reads that were local, in percent | 99.1 (99.1 to 99.2) | 98.7 (98.6 to 98.8) |
| Aborted attempts, in about 30,000 writes | 78 (55 to 82) | 416 (387 to 425) |
| Server CPU for an operation, µs | 338 (317 to 355) | **548** (545 to 565) |
| WAN bytes for a write | 6,553 (6,484 to 6,707) | **9,553** (9,515 to 9,990) |
| Bytes read from the disk for an operation | under 1 | **1,624** (1,524 to 1,749) |
| Server memory, MiB | 3,463 (3,437 to 3,496) | 3,803 (3,729 to 3,816) |
| Seconds to preload the users | 6.0 (5.6 to 6.3) | 10.5 (10.2 to 11.1) |
| 80 events a second in one group, p50 | 99.1 (98.8 to 99.2) | 179 (179 to 179) |
| 5,000 increments a second, p50 | 76.2 (76.0 to 76.7) | 114 (114 to 115) |
| The same: p99 | 133 (133 to 133) | 172 (172 to 172) |
| 80 conflicting writes a second: done each second | 17.5 (17.1 to 18.1) | **11.2** (11.0 to 11.4) |
| The same: failed calls | 406 (403 to 428) | 642 (618 to 650) |
| The same: server cores | 1.5 (1.3 to 1.7) | 4.1 (4.0 to 4.3) |

No call of `bench mail` failed, and neither benchmark saw a wrong answer.

### The later fixes

The same comparison was made at four earlier commits, so these medians show which fixes cost what. A blank was not measured.

| Commit | What it adds | Write transaction, p50 | Read from home, p50 | CPU for an operation, µs | WAN bytes for a write | Conflicting writes done each second |
|---|---|---|---|---|---|---|
| `63cf8f9` | The [second round of consensus](../bugs/bug-123-a-committed-transaction-is-rolled-back.md#the-cost) that lets `Rollback` tell the truth | 141 | | 405 | 7,604 | 17.2 |
| `10093f9` | An answer [waits until other replicas confirm its execution](../bugs/bug-450-one-replica-acknowledges-a-wrong-execution.md) | 165 | 0.82 | 489 | 9,413 | 11.1 |
| `eea67d5` | The [undo rows](../bugs/bug-506-the-only-execution-in-reach-is-wrong.md), which brought the reads from the disk, and the first [fence](../bugs/bug-774-a-late-write-leaves-a-cache-stale.md) | | | 513 | 9,261 | |
| `b82ec0b` | The second fence, the checks of rows and of waiting requests, and the record of deletions | 168 | 1.42 | 546 | 9,403 | 11.1 |
| `bc88346` | The second evaluation of reads, more checks of transactions, stronger hashes, and rosters in ballots | 167 | 1.51 | 548 | 9,553 | 11.2 |

We did not find out which fix slowed the reads from home. A run of `bench neighbour` at `63cf8f9` was ended by a time limit on both commits, so the cost of
[bug 136](../bugs/bug-136-busy-cores-starve-large-requests.md) to a neighbour is not known. Each bug's file in the journal has its other costs.

## The node with workers

This compares `ccf67b4` with `f021df7`, which has workers and the vote log, in three alternating runs on an idle virtual machine with 32 AMD EPYC cores. The demo has two partitions there.
No operation failed. The runs are short and begin right after the preload, so they include the last of its compaction. A section below that names no later commit describes the node before workers.

| | `ccf67b4` | `f021df7` | Target | |
|---|---|---|---|---|
| `bench mail --writes 3500 --users 840000 --seconds 12 --costs`: µs of CPU for an operation | 343, 359, 351 | 275, 262, 262 | 0.55 times | **missed: 0.75** |
| The same, for `4a8480c`, which has workers and the old store | | 353, 349, 321 | 0.8 times | **missed: 0.99** |
| The same: µs for a write, with only writes | 1,976, 1,822, 1,940 | 1,809, 1,617, 1,613 | 0.5 times | **missed: 0.83** |
| The same: µs for a read, with only reads | 170, 165, 177 | 188, 174, 172 | 0.6 times | **missed: 1.02** |
| The same: write p99 | 231, 231, 233 | 241, 240, 240 | | **worse** |
| The same: home read p50 / p99 | 1.0 / 5.3, 1.0 / 5.0, 1.2 / 5.8 | 2.4 / 24, 2.3 / 13, 2.3 / 11 | | **worse** |
| `bench mail --writes 2000 --users 120000 --seconds 8`: write p99 | 227, 244, 228 | 228, 228, 230 | no worse | met |
| The same: read-modify-write over the floor, p50 / p99 | 4.5 / 10, 5.1 / 36, 5.1 / 12 | 5.2 / 8.7, 5.2 / 8.6, 5.0 / 8.2 | no worse | met, within the noise |
| The same: home read p50 / p99 | 0.41 / 4.8, 0.45 / 5.7, 0.46 / 6.0 | 0.61 / 6.6, 0.61 / 8.3, 0.57 / 7.9 | no worse | **missed** |
| The same: µs of CPU for an operation | 339, 352, 361 | 349, 356, 332 | | |
| `bench reads --seconds 4 --warm-up 2`: thousands a second on 1 core | 25, 21, 25 | 61, 57, 62 | | |
| The same on 8 cores | 168, 165, 173 | 350, 339, 381 | 6 times one core; 3 times the old | **missed: 5.8 and 2.1** |
| The same on 16 cores | 178, 186, 196 | 632, 535, 585 | | |
| `bench idle --seconds 6 --partitions 1`: percent of a core for a node | 1.1, 1.2, 1.2 | 0.8, 1.0, 0.8 | 2 | met |
| The same with 8 partitions | | 4.9, 5.9, 5.6 | 8 | met |

Reads are slower because of [the batch window](workers.md), which buys CPU with latency. An idle node has 32 connections to other regions with one partition, and 200 with eight.

**Overload.** At `1b7b46b`, with the demo on 16 cores and the generator on 16 others: `bench mail --users 60000 --writes 4800 --seconds 6 --overload 4.3`, in three runs. Of 20,600 writes offered
in a second, 12,756, 14,242 and 13,401 were done. `ccf67b4` was offered 14,400, and did 7,847, 7,868 and 7,231. That is only about 1.5 times what the new node did, and not twice.
The worst region's write p99 was normal, 262 to 328 ms, from the second second after the overload. It rose again to 328 to 590 in the sixth. The five nodes' memory went from 2.5 GiB to 5.3 at most.
`hostile`, `large`, `kill`, `dark`, `slow` and `hot` have not been compared at this commit. In one earlier run `hostile` was much worse than `ccf67b4`, and `dark` and `slow` were somewhat worse.

## What the fixes of the audit's faults cost

The other sections were measured before those fixes. This one compares the code before them, `ccf67b4`, with the code after them. Each row gives three
alternating runs on an idle machine with 32 AMD EPYC cores.

| | `ccf67b4` | After |
|---|---|---|
| `bench mail --users 120000 --writes 2000 --seconds 20`, at `929f5e4`: µs of CPU for an operation | 346, 352, 395 | 354, 352, 400 |
| The same: p99 of writes | 227, 228, 242 | 230, 228, 239 |
| The same: bytes on the WAN for a write | 5,581, 5,706, 5,871 | 6,431, 6,394, 6,287 |
| The same: MiB of memory, all five nodes | 3,212, 3,406, 3,243 | 3,697, 3,663, 3,750 |
| `bench hot --seconds 10`, at `4d40a8e`: p99 of 80 bookings a second | 290, 290, 289 | 290, 290, 290 |
| The same: p99 of 5,000 bookings a second | 233, 233, 234 | 235, 283, 234 |
| The same: p99 of 5,000 increments a second | 130, 130, 130 | 130, 130, 130 |
| The same: conflicting writes done in a second | 17.5, 18.7, 18.7 | 17.7, 17.1, 17.7 |
| `bench reads --seconds 8 --warm-up 3`, at `c20d1a4`: thousands a second on 1 core | 26, 20, 28 | 19, 21, 21 |
| The same on 8 cores | 140, 141, 124 | 134, 140, 115 |
| The same on 16 cores | 170, 160, 150 | 157, 161, 125 |

CPU for `mail` is unchanged, but it sends about 12% more on the WAN and takes about 14% more memory. Reads on one core may be a sixth slower, though the ranges overlap.
In both versions the measured node keeps only six of its 16 cores busy, and refuses some of the calls that the closed loop sends.

## One machine

One otherwise idle virtual machine with 32 AMD EPYC cores ran five nodes, the WAN emulator and the load. Each command was
run once, and briefly, so a p99 near its target could fall on either side of it. The journal compares the [reader
policies](../protocol/readers.md), and the ways to run [a hot group](../protocol/hot-groups.md).

### The main job

At `3f15637`: `quorate bench mail --seconds 14` (480,000 users, 2,000 writes and 16,000 reads a second), and the same with
`--optimistic-reads --users 120000`. No call failed. Figures are p50 / p99; `baseline` is [the first full run](baseline.md).

| | Target | Default | Optimistic | `baseline` | |
|---|---|---|---|---|---|
| Whole write transaction | 80 / 240; best mode 80 / 175 | 75 / 231 | 74 / 161 | 76 / 230 | met |
| Read-modify-write at home, one region, alone: over the floor | 6 / 20 | 5.4 / 14.5 | 5.0 / 12.1 | 6.8 / 21 | met |
| Commit call at home, alone: over the floor | 5 / 15 | 4.7 / 30 | 4.4 / 34 | 5.9 / 34 | **p99 missed** |
| the same, users with one region | | 4.7 / 13.5 | 4.4 / 11.4 | 5.9 / 20 | |
| Commit call from elsewhere, alone: over the remote floor | 5 / 15 | 5.2 / 29 | 4.8 / 37 | 6.4 / 35 | **missed** |
| Current read | | 0.63 / 71 | 0.50 / 68 | 0.82 / 71 | |
| Current read at home | p99 3 | 0.62 / 4.1 | 0.50 / 6.3 | 0.81 / 3.7 | **missed** |
| the same, with no write in flight | | 0.61 / 2.1 | 0.49 / 1.6 | 0.81 / 2.4 | |
| Home reads that were local | 99% | 99.3% | 99.1% | 99.3% | met |

`2e651ed` against `a8f4382`, in three alternating runs with `--users 120000`: write p99 was 228 each time, against 229 to 230; home read p99 4.1 to 7.5 against
4.9 to 7.9; and CPU 349 to 363 µs against 354 to 362. An earlier such comparison found no difference between `1f1b138` and the code of that table.

Most of the commit's miss is by design: a user with a device in a second region has a reader there, and their writes wait
for it. The slowest write took 611 ms, and p99.9 was 430. A query returns 11.8 rows on average.

| Cost | Target | Now | `baseline` |
|---|---|---|---|
| Server CPU per operation in that run, µs | | 427 (331 to 365 in six other runs with fewer users) | 702 |
| WAN bytes per write, for about 1,400 of data | 7,500 | 5,442 | 8,335 |
| Disk bytes per byte written, per replica | | 1.28 | 1.32 |
| Memory of five nodes with their caches, MiB | | 4,394 | 5,365 |

Under more load (`--users 100000 --seconds 7 --writes N`, with eight reads for each write), no call failed:

| Writes a second | Write p50 / p99 | Home read, no write in flight | Server CPU per operation, µs (target 129) |
|---|---|---|---|
| 2,000 | 75 / 227 | 0.5 / 1.5 | 352; 349 with `--secure` |
| 8,000 | 85 / 262 | 2.4 / 8.4 | **197**; 210 with `--secure` |
| 10,000 (three runs, at `9a2f2bc`) | | 4.6 to 7.6 / 22 to 49 | **184 to 192** |
| 12,000 | 129 / 359 | 13 / 104 | **174** |

So the machine saturates at about 12,000, where `baseline` did at 5,000 and 513 µs (with 480,000 users). At 8,000, `--costs` gives
**1,221 µs for a write and 117 for a read, against targets of 600 and 70**. It offers each kind alone, so at a lower load than the mix.
Storage takes 535 of a write's ([journal](../storage/fewer-keys.md)), and the rest is [spread thin](one-thread-until-it-is-busy.md).
At `db85f48`, in three runs on a slower such machine, it gave **1,235 to 1,304 and 105 to 110**. Offered alone and near its own saturation, a write costs about
**1,100** (15,000 a second) and a read 52 to 56 (250,000). [The journal](what-is-left-of-the-cpu.md) has those runs, their failed calls, and what else we tried.

The rest of this section is from the earlier commit `3c931e7`, before the [five-second stall](../storage/a-stall-every-five-seconds.md) was cured.

A user who moves (`quorate bench travel --every 100`, 200 users) has local reads after 4 requests and commits at the new
floor after 35, against targets of 10 and 50.

### A region in trouble

`quorate bench dark` and `quorate bench slow --fault ...`, with `--users 120000 --seconds 5 --rest 4`, at 2,000 writes a
second. Dark and slow were tried in all five regions, the rest in us-east and eu-west. Ranges are over those turns.

| In the other regions | Failed calls | Slowest operation | Write p99 from 2 s | Home write p99 over the floor, from 2 s |
|---|---|---|---|---|
| Target | 0 | 1,000 when dark | | 20 |
| No fault (4 s of each run) | 0 | 662 to 880 | 229 to 236 | 23 to 29 |
| Dark | 0 | **1,387** | 224 to 286 | **10 to 54** |
| 500 ms slower | 0 | 1,128 | 225 to 286 | **15 to 104** |
| Disk stalled | 0 | 874 | 256 to 257 | **26 to 29** |
| Flapping | 0 | 786 | 330 to 402 | **21 to 74** |
| Link to its nearest region cut, one way or both | 0 | 1,460 | 272 to 319 | **20 to 107** |

The last column misses its target, though in these short windows so does the calm cluster. Its worst figures come in later
turns, 4 s after another region's fault. The slowest operation beside a dark region belonged to a user with no device there;
the slowest are aborted and rerun several times, as in calm weather ([journal](../protocol/turns-for-distant-regions.md#in-calm-groups-too)).
Such users' write p99 was much the same at the fault's onset (223 to 302) as later (223 to 286), so we see no stall in it.

[Overload and stalls](#overload-and-stalls) has later runs with a region dark, and its return.

### A hot group

`quorate bench hot --scenario events,busy,counter,contended,dark,beside-mail --seconds 8 --users 120000`

| | Target | Measured | |
|---|---|---|---|
| 80 events a second: p99 of the commit / the transaction | 175 / 350, none aborted | 158 / 288, none | met |
| Current reads meanwhile, p99 | 200 | 131 | met |
| 5,000 events / 5,000 increments a second: commit p99 | 250, exact total | 131 / 128, exact | met |
| 80 conflicting writes a second: goodput | 14 | 18.5 | met |
| by region, from us-east to eu-east | | 0.9, 16.4, 0.9, 0.25, 0.13 | |
| The leader goes dark: slowest transaction elsewhere | 1,000 | 687, none failed | met |
| Each of ten links cut (`--scenario cuts`, at `076d6f1`, on a busy machine) | goodput 95% | none failed, slowest 909 | met |
| Beside 20,000 increments a second (19,400 taken): rise of `mail`'s write p99 | 10% | 10.1% | **at the limit** |
| and of its read p99 | 10% | 0%; at home **5.8 to 13.4 ms** | |
| The same at `3f15637`, with `--seconds 6 --users 60000` (1,936 calls refused): write p99; read p99; at home | 10% | 1.2%; none; none | met |

## Overload and stalls

**Twice saturation.** At `49d5127`, the demo on 16 cores and the generator on 16 others; one run each. Those cores carry 7,200 writes a second within
the p99 of `--saturate`, and get 9,200 done at most. `quorate bench mail --users 60000 --writes 4800 --overload 3 --seconds 8` offers 14,400.
Latencies are of the operations that were *due* in each phase, with all their retries.

| | Before | During | From 5 s after |
|---|---|---|---|
| Writes / reads done a second | 4,812 / 38,385 | 7,126 / 63,854 | 5,881 / 46,641 |
| Write / read p99 | 261 / 70 | a third / a quarter failed | 307 / 101 |
| Memory of five nodes, MiB | 2,492 | 4,871 | 4,738 |

Goodput is 110% of that at saturation, and **83% of the most** that got done (target 85). Five seconds later, write p99 is still 18% high and read p99 44%.
On four cores, at `ce16bfd`, goodput was above both figures, and latency was normal by then.
**With the generator on the same 32 cores** (`--users 100000 --writes 8000`), its retries take over half of them. Goodput falls to a quarter, and
6 to 9% of the operations that are due from 5 s after still fail. [The journal](the-queue-that-nobody-saw.md) has the causes.

**One node of fifteen.** `quorate bench kill --writes 5000 --users 60000 --seconds 6` at `1f1b138`, on 32 quiet cores, three runs. No write failed.
An earlier run, on eight cores at 70% of what they carried, gave longest calls of 773 and 734.

| | No fault | Killed | Started | Paused | Resumed |
|---|---|---|---|---|---|
| Longest call, on any shard (target 1,000) | 222 to 317 | 740 to 786 | 263 to 416 | 733 to 785 | 264 to 311 |
| On the shards of other nodes | 222 to 317 | 210 to 226 | 206 to 416 | 205 to 296 | 211 to 258 |
| Slowest whole transaction, with its reruns | 833 to 912 | **890 to 1,253** | **919 to 1,024** | **1,046 to 1,274** | **784 to 1,112** |

**A dark region**, at `49d5127` on 32 quiet cores: `quorate bench dark --seconds 10` (9 in the first column) with these rates, one run each. No write failed
elsewhere while it was dark. Ranges are over the regions that took a turn; each turn has only some hundreds of first commits, and fewer later ones.

| Writes a second | Target | 2,000 | 5,000, on 16 cores (70%) | 8,400 (70%) |
|---|---|---|---|---|
| Regions | | 5 | 3 | 2 |
| Longest call elsewhere | 1,000 | 615 | 616 | **1,830** |
| Slowest whole write elsewhere | 1,000 | 883 | **1,235** | **2,402** |
| First commit to one of its groups, from 5 s: p50 over two round trips | | 0 to 4 | 0 to 15 | 0 to 10 |
| the same, p99 | 20 | 9, 10, 11, **44, 87** | **34 to 43** | **41 to 57** |
| Later commits: p99 over one | 20 | 6, 7, 7, **51, 69** | **39 to 100** | **40 to 77** |
| For comparison, home writes' p99 over the floor, with no fault | | 7 | 41 | 35 |
| Write p99 of all regions, in the 4 to 10 s after it returns | | 636 to 1,079 | 925 to 3,305 | **up to 2.5% failed** |

So its groups cost the round trips that they should, and the misses are a tail that all writes have at that load. Here the dark region's
clients stay with it, so it returns to ten seconds of their retries as well. [One round trip](../protocol/takeover-in-one-round-trip.md) for the first commit proved unsafe.

**Megabyte writes.** `quorate bench large --writes 2000` adds one in a thousand, in alternate turns. The others' write p99 went from
269 to 266 on the disk and from 243 to 246 in memory, against a limit of 10 more. In memory, home writes' p99 over the floor went from 29 to 38.

A flood, at `856e2a7`: `quorate bench large --writes 500 --rate 150 --users 20000 --turns 1 --seconds 12`. No small call fails, but **they are slower**.
Before [large requests gave way](large-requests-give-way.md), 88% and 94% of small writes failed on the five cores.

| | Write p99, without → with | Read p99 | Megabytes committed |
|---|---|---|---|
| Five busy cores, data in memory, two runs | 232 → 1,518 and 236 → 384 | 68 → 569 and 69 → 172 | 30% and 38% |
| 32 quiet cores, a real disk | 227 → 596 | 68 → 165 | 93% |

**Growing.** `quorate bench grow --bytes --users 240000 --at-once 32` moved 1.04 times the least data from 2 nodes a region to 8, and 1.12 from
8 to 4. Counting every WAN byte, it is 1.12 and 1.18. [With less data](../membership/moving-shards.md) it is over the limit of 1.2.
At `856e2a7`, with another seed, it was 0.88 and 0.87, or 0.98 and 1.00. The least is that of equal shards, so the seed matters.
Under load at `856e2a7`, on 32 quiet cores (`quorate bench grow --writes 500 --users 60000`), no call failed. Write p99 went from 225 to 256 while
growing and while shrinking, which is 14% more against a limit of 20%, and read p99 stayed at 67. A run a little earlier gave the same.
One run of older code gave 43%, and [did not repeat](../membership/moving-shards.md).

**Hostile connections.** `quorate bench hostile --writes 500 --users 20000 --seconds 6` at `856e2a7`, on 32 quiet cores, one run.
No call failed, and the attacked node's memory peaked at 618 MiB. [The journal](../network/hostile-connections.md) has the design.

| Home read p99 | At the attacked node | At a bystander |
|---|---|---|
| No attack | 1.1 | 1.2 |
| Garbage, half-open connections, bad calls, resets, pings, settings, endless headers, half requests, scrapes | 1.1 to 1.3 | 1.1 to 1.4 |
| Garbage on the peer port; TLS handshakes on either (with `--secure`) | 1.3 to 1.5 | 1.3 to 1.5 |
| 400 bodies that never end | **16.6** | 4.4 |
| Floods of valid lookups, with their answers read / never read | **8.4 / 10.5** | 1.4 |

Those attackers share the nodes' cores, and with endless bodies that is most of the delay. In four pairs of runs on eight cores, with the node of `55354ea`, p99 was
7 to 20 that way, and **1.1 to 3.1** with `taskset -c 0-5 quorate bench hostile --writes 200 --users 5000 --seconds 6 --only bodies --attacker-cores 6,7`.
A bystander's was 1.0 to 3.0. The same commit about halved the delay beside floods of valid lookups, on those cores.

## Coming back

The full case, `quorate bench rejoin --users 6000000 --dark-seconds 1200 --after-seconds 240`: 2,500 writes a second,
us-west dark for 20 minutes, and then 2,000 reads a second there, half of them of stale groups, over a link of 1 Gbit/s.
Three runs on one 32-core machine with one disk. Each node had cores of its own by the return, us-west eight. The first had other heavy work on the disk until shortly before.
The last is of `a8f4382` with the changes of `14ef199` and `3213134`, which came before some others.

| With 3 million stale groups | Target | `b61c30e` | `a8f4382` | Last |
|---|---|---|---|---|
| Worst read p99 of any 5 s after the first second | 200 | **1,245** | 139 | **885** |
| Failed reads or writes since the return; wrong answers, with 6.7 million entities read back | none | none | none | none |
| No read of an untouched group is passed to another region after | 10 s | 6 s | 5 s | 5 s |
| Bytes received for each byte missed (they are compressed) | 1.25 | 0.78 | 0.77 | 0.78 |
| Busiest second of catch-up, Mbit/s | 600, the budget | 469 | 484 | 499 |
| Caught up after | 120 s | **134 s** | 103 s | 114 s |
| Write p99 in the other regions: all of the 4 minutes, against the 15 s before the dark | +10% | | −31% | **+25%** |
| the same by region: the median second of catch-up, against that after it | +10% | **+20 to 61%** | **+17 to 52%** | **+31 to 83%** |
| Memory growth for each stale group, bytes; beyond the store's caches | 64 | **148** | **93; 76** | **97; 67** |

- **When reads stall, other nodes stall too, and wait for the disk that all five share.** It then writes and discards 400 to 800 MB a second. [The journal](../protocol/coming-back.md#twice-more-with-the-disk-watched) has the evidence.
- The 15 s before the dark are slowed by the preload's compactions, so the second row for write p99 is the fairer one. The largest rise is in us-central, whose nearest majority needs the busy node's vote.
- Catch-up used five to six of us-west's eight cores, and gave way so as not to use more.
- Memory is the peak of resident memory less that at the return, when the cache was already full. A mark takes under 30 bytes. In the last run the node ended with no more than its peers.
- The stores took 52 GB of disk. Their logs of applied entries, which are never synced, were 27 GB more, and were on a file system
  in memory for want of disk. A peer that must read its log from a cold disk will be slower.
- In the first run, 21,589 writes failed early in the dark, when the other work was heaviest. In the others none did.

[The journal](../protocol/coming-back.md) has two earlier full runs, and catching up at first use, and without pacing.

## Real machines

Virtual machines in five sites with the round trips of [benchmarks.md](../../docs/performance.md), which also has the recipe, and TLS between nodes. Their
traffic goes through tunnels, which take a quarter to a half of the CPU that a machine uses. A bare TCP echo within a site takes 2 to 4 ms, and 5 to 10 at p99.
Some machines lost up to 40% of their CPU time to other tenants, and some were nearly twice as fast as others. Each figure is one run.
[The journal](what-virtual-machines-charge-for.md) says where the CPU and the time go.

### Full mailboxes: the baseline

This is `ccf67b4` on five servers of 8 cores, one in each region, with five load generators of 2 cores. It is one run. The 50,000 full mailboxes took
8.3 to 9.9 GiB on each node, and a cgroup held each node to 1,400 MiB with the kernel's cache, so the data was about six times the memory.
The nodes were restarted after the preload, so the cold phase also begins with empty caches. Clients did not use TLS. [fleet.md](../../docs/performance.md) explains the commands.

```sh
fleet plan machines.txt --server quorate-ccf67b4 --users 50000 --mailboxes full -- --open-clients
fleet start; fleet preload; fleet rest; fleet stop; fleet start --memory-mib 1400
fleet run cold-and-warm $T1 -- --writes 2000 --cold-and-warm --seconds 30 --gather-us 1000
fleet run steps $T2 -- --writes 1000 --gather-us 1000 --audit-every 10 --phases 3000:25:3,4000:25:4,5000:25:5,6500:25:6.5,8000:25:8
```

| Writes a second, with eight reads each | Write p50 / p99 | Home read p50 / p99 | The nodes' CPU for an operation, µs | Their machines' | Bytes read from disk for an operation | Failed |
|---|---|---|---|---|---|---|
| 2,000, cold | 79 / 260 | 2.6 / 71 | 401 | 658 | 4,331 | none |
| 2,000, warm | 78 / 256 | 2.4 / 21 | 440 | 706 | 7,327 | none |
| 3,000 | 79 / 256 | 2.4 / 41 | 341 | 529 | 4,804 | none |
| 4,000 | 87 / 262 | 2.9 / 38 | 345 | 482 | 6,952 | none |
| 5,000 | 91 / 261 | 3.3 / 49 | 303 | 412 | 5,782 | none |
| 6,500 | 96 / 267 | 4.5 / 67 | 292 | 369 | 7,411 | none |
| 8,000 | 113 / failed | 7.0 / failed | 278 | 342 | 7,743 | 23,343, with p99 among them only in us-east |

So it **saturates between 6,500 and 8,000 writes a second**, with half of the 40 cores idle. No answer was wrong, and 512,085 entities were read back.

### Full mailboxes: workers and the vote log

The two versions took turns on the same five servers, set up as above, with default settings and a restart before each turn. The new one has eight partitions and eight workers.
Other tenants took up to 3.7 cores of a server during these runs. Each turn was
`fleet run NAME $T -- --writes 1000 --threads 4 --gather-us 1000 --warm-up 0 --audit-every 5 --phases cold:15:2,2000:25:2,4500:35:4.5`.

| Three turns each | Target | `ccf67b4` | `f021df7` | |
|---|---|---|---|---|
| The nodes' CPU for an operation at 2,000 writes a second, µs | 0.65 times | 503, 435, 472 | 652, 591, 705 | **missed: 1.38 times** |
| The same at 4,500 | 0.65 times | 324, 346, 349 | 361, 356, 370 | **missed: 1.04 times** |
| Home read p99 at 4,500, which is about 70% of saturation | 10 | 76, 4,227, 55 | 59, 68, 58 | **missed** |
| Write p99 at 4,500 | | 277, failed, 275 | 282, 282, 275 | |
| Operations that failed | | 0, 3,486, 0 | 0, 0, 0 | |

An earlier commit, `aac6a10`, gave 1.30 and 1.06 times on these servers. It carried 6,500 writes a second, with p99s of 307 for writes and 84 for home reads.
At 8,000 nothing failed, but those were 439 and 143, and at 10,000 operations began to fail. `ccf67b4` failed 1,671 operations at 6,500 there, and 28,348 at 8,000.
So the new node fails later, but **on these machines it is no cheaper**. [The journal](../testing/the-new-node-on-virtual-machines.md) has the causes.
Under overload, a node of either version once grew beyond its 1,400 MiB and was killed. No profile of that was kept. Such nodes take about 1,050 MiB without overload, and the calls that wait at an overloaded node
take more than the 350 that were left: [we have reproduced that growth](the-node-that-outgrew-its-memory.md). The present code grows less, but such a node is still smaller than [its limits](../../docs/operations.md#sizing) allow.
[capacity.md](../../docs/operations.md) has a longer run with more data.

### Power loss everywhere, and two regions destroyed

At `aac6a10`, five servers of 8 cores ran `mail` for 100,000 users at 4,000 writes and 8,000 reads a second, with TLS and tokens. All five lost power at once, nine times in
135 s, and twice while they were still starting or had just started. Each cut killed the nodes and dropped their unsynced writes, but tore no block. At five cuts the freshness counters were deleted too, as by a reboot.
At the last cut us-west and eu-east were destroyed, and the other three started again with their counters.

```sh
fleet run power $T -- --writes 4000 --reads 8000 --gather-us 1000 --warm-up 0 --phases cuts:135,lost:25 --move us-west:135:99999 --move eu-east:135:99999
```

**Nothing acknowledged was lost, and no answer was wrong.** All 618,573 entities that had been written were read back from the three regions that were left. The nodes were ready 1.1 to 4.3 s after each
start, and 2,414 operations failed by taking over 10 s. Two empty machines then replaced the lost ones and were ready within 20 s, and `quorate verify` found all 100,064 groups the same.
An earlier run of the same faults, on a development build, lost nothing either.

### Three million stale groups

Five servers of 8 cores each had their own disk. While us-west was cut off, every one of three million groups was written again, [as fleet.md describes](../../docs/performance.md). It then returned to `mail` at 2,500 writes
a second, and its clients came back at the same moment. Each column is one run. The first ran on other machines than the rest.

| | Target | `ccf67b4` | `aac6a10` | `aac6a10` | `f021df7` |
|---|---|---|---|---|---|
| Reads a second, in all regions | | 20,000 | 20,000 | 10,000 | 10,000 |
| Failed operations, or wrong answers | none | none | none | none | none |
| Worst read p99 of any 5 s after the first second | 200 | **410** | **1,049** | **754** | **819** |
| The same from 10 s on | | 410 | 688 | 156 | 205 |
| Millions of groups still stale after 150 s | none after 90 s | **1.10** | **2.28** | **1.53**; none after 244 s | **1.97** |
| Write p99 in us-central: from 1 to 10 s; in the run's last phase | up by 15% at most | 230 (to 30 s); 201 | **287**; 212 | **847**; 208 | **910**; 225 |

**Three of the four targets are missed.** us-central, the nearest region, is the one whose writes suffer most at first. After 10 s, write p99 in the other regions was at most 30% above the last phase's in the third run, which is the only one whose last phase
followed the catch-up. The returning machine is short of CPU, and [the journal](../testing/the-new-node-on-virtual-machines.md#catching-up) says why.

### The design peak: a tenth of it

The peak is 250,000 writes and 2 million reads a second, for 60 million users, on 480 cores. **With that many users and cores we carried a tenth of it.**
Sixty servers of 8 cores had `cache_mib = 4096`, `cached_groups = 524288`, `max_requests = 32768`, `max_request_mib = 1024`, `shortest_beat_us = 1000` and
`stream_congestion = "cubic"`. Twenty more machines ran the clients, with `--gather-us 1000`. The preload took 8 minutes. No answer was wrong in any run.

| Writes a second, with eight reads each | Share of the peak | For | Write p50 / p99 (target 260) | Home read p50 / p99 (target 15) | Writes that failed | Cores busy |
|---|---|---|---|---|---|---|
| 25,000 | **10%** | **5 min** | 104 / **285** | 10 / **46** | none | 37% |
| 40,000 | 16% | 20 s | 112 / **286** | 12 / **46** | none | 41% |
| 40,000 | 16% | 5 min | 116 / **3,080** | 14 / **1,184** | **0.3%**, all in eu-east | 43% |
| 55,000 | 22% | 20 s | 119 / **1,253** | 14 / **273** | **0.6%**, all in eu-east | 46% |
| 70,000 | 28% | 20 s | 127 / failed | 18 / **4,317** | **1.6%**, none in three regions | 51% |

The first row has the changes of `14ef199` and `3213134`; the others are of `a8f4382`. What fails is [the few machines](the-slowest-of-sixty.md) that lose a quarter or more
of their time to other tenants. **By extrapolation the peak needs 4,800 such cores, or 1,700 if none were that slow,** and would miss both latencies on this network.
Earlier, 100 servers of 2 cores carried 15,000 for 15 s, with p99 of 301 and 74.

The run at 25,000 went on, with faults. **No operation failed, and nothing acknowledged was lost:** all 18 million entities that it had written were read back.

```sh
quorate bench mail --users 60000000 --stage later-run --writes 25000 --warm-up 15 --move us-west:385:445 \
    --phases steady:300,killed:5,dead:35,restarted:30,onset:5,dark:55,back10:10,back30:20,back70:40   # and the recipe's options
```

| Second | What happened | Write p99 by region, from us-east to eu-east | Home read p99 | Longest call outside us-west |
|---|---|---|---|---|
| 15 | Steady | 220, 208, 268, 252, 323 | 36, 29, 40, 40, 67 | 1,255 |
| 314 | A node in us-central is killed, with its connections left open | 224, 249, 279, 250, 307 | 55, 113, 30, 34, 50 | 985 |
| 320 | It stays down | 230, 255, 292, 252, 313 | 46, 115, 40, 35, 52 | 681 |
| 354 | It restarts. **One in us-west is lost for good,** which we had not planned | 218, 240, 3,953, 255, 319 | 27, 71, 3,641, 38, 58 | 839 |
| 384 | us-west goes dark, and its clients move | 246, 269, 1,300, 243, 310 | 58, 36, 769, 42, 78 | 442 |
| 390 | It stays dark | 244, 272, 675, 251, 305 | 56, 39, 304, 50, 64 | 637 |
| 444 | It returns, and so do its clients | 242, 278, 523, 298, 336 | 40, 86, 258, 69, 77 | 1,068 |
| 455 | | 234, 234, 361, 269, 315 | 41, 24, 174, 45, 54 | 954 |
| 475 to 515 | Its lost machine's shards are still served by us-central | 236, 233, 338, 259, 309 | 50, 29, 163, 48, 56 | 643 |

- Each fault came a second or two before the phase that is named for it, so its first moment is in the row above. In that moment, write p99 was up to 690 in us-central for two seconds
  after the kill, and 520 to 660 in the other regions for one second after the dark. us-west's own clients take 3 s to give up on a silent node, which is its 3,953.
- From second 320, the table leaves out one of us-west's four client machines. It kept calling the lost server, for 3 s in every 5, and with it us-west's write p99 was 3,100 to 3,300 after the
  return. That was a fault of the load generator, mended in `5d1ed45`.
- The run at 40,000 had the planned faults too. It lost nothing either, of 28 million entities. But eu-east went on failing, and us-west's clients failed 3,121 writes.

### From 10 machines to 100

At `4c6ab16`, 100 servers of 2 cores ran as one cluster, and then as ten clusters of 10 at the same time, with the same load and users for
each machine. Clients had machines of their own: `--gather-us 1000 --phases a:15:0.5,b:15:1,c:15:1.5,d:15:2,e:15:2.5`. CPU is the mean of
the ten clusters, and p99 their median.

| Writes a second for each machine, with 10 / 100 | 50 | 100 | 150 | 200 | 250 |
|---|---|---|---|---|---|
| The nodes' CPU per operation, µs | 765 / 845 | 533 / 561 | 419 / 419 | 344 / 342 | 307 / 306 |
| The whole machines', with the tunnels | 1,735 / 1,989 | 1,185 / 1,321 | 900 / 961 | 711 / 760 | 599 / 637 |
| **Operations per core with 100, against 10** (target 85%) | **87%** | **90%** | **94%** | **94%** | **94%** |
| Write p99 | 252 / 261 | 265 / 275 | 272 / 301 | 295 / 404 | 412 / 7,406 |
| Home read p99 | 26 / 38 | 39 / 55 | 53 / 74 | 77 / 165 | 211 / 8,266 |
| Operations that failed, on all 100 machines | 0 / 0 | 0 / 0 | 80 / 0 | 1,935 / 1,423 | 2,935 / 24,609 |

The target is met. Both sizes begin to fail at about the same load, but a large cluster always has one of the slowest machines in it, and its tail shows that.

### A region returns to its full load

At `f35cca0`: five servers of 8 cores, one in each region, 960,000 users, and `mail` at 4,000 writes and 32,000 reads a second. us-west was dark for
150 s while its clients used the others, and all of them came back the moment that it did. **No operation failed,** though 944 calls were sent again.
No answer was wrong, and a tenth of the users were read back. It had its leases again within 10 s, and no stale group after 30.

| Write / home read p99 | Steady, 60 s | Dark, from 5 s | Back, to 10 s | to 30 s | to 60 s |
|---|---|---|---|---|---|
| us-west's clients | 246 / 17 | 740 / 303 | **2,830 / 1,427** | 392 / 154 | 269 / 23 |
| us-east's | 194 / 16 | 222 / 19 | 227 / 33 | 219 / 19 | 219 / 16 |

At `59039a2`, most of us-west's writes had failed for half a minute. One more cause has been [cured since](../protocol/returning-to-a-full-load.md) this run, and that was measured only on one machine.

### A thousand nodes

Ten nodes on each of the 100 small servers, with 2,000 shards, `threads = 1` and `cache_mib = 64`, were all ready 7 s after the last had started.

| Each idle node | 5 nodes | 1,000 nodes: median (range over machines) |
|---|---|---|
| WAN connections | 24 | 24 (24 to 24) |
| CPU, of one core | 2.1% | 1.8% (0.5 to 2.7) |
| Bytes sent a second, with TLS, headers and acknowledgements | 19,800 | 18,600 (17,000 to 20,400) |

On one machine, `quorate bench idle` gives 24 connections, 1.4 to 1.9% and 3.7 to 3.9 KB/s of payload with 5, 50 and 200 nodes.

At `b87558a`, but for one change to the pace of catch-up, the thousand then served `mail` for 480,000 users, lost us-west for 35 s with its clients moved, and regained it. No operation
failed, no answer was wrong, and a fifth of the users were read back. 572 calls failed and were made good.

| p50 / p99 | 500 writes a second | 2,000 | Dark, from 5 s | Back, to 10 s | to 30 s |
|---|---|---|---|---|---|
| Write transaction | 105 / 284 | 112 / 337 | 120 / 541 | 114 / 3,015 | 94 / 278 |
| Current read at home | 16 / 71 | 12 / 119 | 7.8 / 263 | 8.1 / 2,159 | 6.9 / 53 |

The first minute is slower than the last because a region's 200 nodes are still making their 40,000 connections to each other. Before this
code, such a cluster [drowned in handshakes](../network/a-storm-of-handshakes.md).

## Whole nodes, with a tenth of their data in memory

We wanted 40 GB of mail on a node, but **the machines' disks held only 13.4 GB of it** with room for the log and for compaction. At `aac6a10`, five servers of 8 cores each had
75,000 full mailboxes and a limit of 1,220 MiB, which includes the kernel's cache. It is one run, and other tenants took up to 2.3 cores of a server. [fleet.md](../../docs/performance.md) explains the commands.

```sh
fleet plan machines.txt --users 75000 --mailboxes full -- --open-clients
fleet start; fleet preload; fleet stop; fleet start --memory-mib 1220
fleet run cold $T1 -- --writes 0 --reads 2000 --warm-up 0 --phases first:10,next:10     # each with --gather-us 1000 --threads 4 --audit-every 5
fleet run mix $T2 -- --writes 3000 --warm-up 0 --phases 1:60,2:60,3:60,4:60,5:60,6:60
fleet run writes $T3 -- --writes 4000 --reads 0 --seconds 90
fleet run reads $T4 -- --writes 0 --reads 40000 --warm-up 10 --seconds 30
```

| | |
|---|---|
| CPU for an operation of the mix, in each of six minutes, for all five nodes | 519, 491, 501, 516, 508, 517 µs |
| CPU for a write alone, at 4,000 a second | 630 µs on each node, or 3,163 in all |
| CPU for a read alone, at 8,000 a second on each node | 178 µs |
| Bytes that a node wrote for a write of about 1,400, in each minute | 15, 12, 12, 15, 14, 15 thousand: an amplification of about 10 |
| A node's tables, and its vote log, at the end | 10.3 to 10.6 GB, and 1.3 to 2.9 GB. Compaction had no backlog |
| Home reads in the first 10 s with empty caches, p50 / p99, with 2 ms or more of network | 3.8 / 74 ms, and 3.1 / 43 in the next 10 s |
| From a start after `kill -9` under load, with an empty kernel cache, to ready (target 10 s) | 0.9, 0.9 and 1.4 s |
| Resident memory, with `cache_mib = 305` | up to 1,050 MiB |

No operation failed, and no answer was wrong. The CPU figures are those of lightly loaded workers on machines where [waking a thread is expensive](../testing/the-new-node-on-virtual-machines.md), and they fall as the load rises.

## The earlier store alone

This section predates the [vote log and checkpoints](../../docs/storage.md).

    cargo run --release -p quorate-storage --example replica -- DIR --users 2000000 --uniform --deliveries 0.6 \
        --rate 6000 --reads 2000 --seconds 60 --rounds 8 --hasten 10 --cache-mib 256

That grows one replica to 7.4 GB of mail in two million groups: 29 times its cache, but less than the machine's page
cache. So cold reads were measured afterwards, with the files dropped from the page cache. Compaction kept up, and
amplification was level from the second minute, but the store was still growing. The run predates
[fronts](../storage/fewer-keys.md). The last column is with them, at a fifth of the size, which is again 30 times its cache:
`--users 400000 --seconds 25 --rounds 4 --cache-mib 48`.

| | 7.4 GB, before fronts | 1.5 GB |
|---|---|---|
| Tables and WAL, for each byte stored (text that compresses to half) | 0.77 | 0.68 |
| The same with the log of recent entries | 1.04 | 0.93 |
| Bytes written for each byte stored, with the WAL and the log | 7.5 to 9.0 | 6.8 to 9.0 |
| Storage's CPU for a write / a read, with no skew to help the cache | 220 to 300 µs / 53 to 79 µs | 159 to 245 µs / 34 to 50 µs |
| A read from disk, p50 / p99 | 0.6 / 2.6 ms | 0.2 / 3.3 ms |
| Opening the store | 0.65 s | 0.1 s |
| Scanning groups for a summary | 2.2 million a second | 2.2 million a second |

Under heavy churn of random bytes, the folder levels off at 1.6 times the data, with peaks of 1.9
([disk space](../storage/disk-space.md)).

And whole nodes of a demo, each given a million groups by the same program's `--fill`, with `cache_mib = 64`. The first three rows are
of `59039a2`, on a busy machine; the last is from before fronts.

| | empty | a million idle groups |
|---|---|---|
| CPU, of one core | 1.7 to 1.8% | 1.5% |
| Resident memory, the cache included | 37 to 40 MB | 61 to 67 MB |
| From `kill -9` to ready | | 0.3 s |
| From an empty disk to ready | | 32 s, after which the process held 330 MB |

## A noisy neighbour

`quorate bench neighbour --seed 1` runs `mail` at 500 writes a second, while another project keeps 120 expensive calls in progress, one kind
for ten seconds at a time. The aim is that `mail` has no failure, and that the p99 of its writes and of its reads at most doubles.

These are `mail`'s p99s in ms. Each run had a virtual machine with eight AMD EPYC cores to itself, for all five nodes, the emulated WAN and
both clients. The machines differed in speed. The first three columns give the range of three whole runs. In a whole run, the neighbour is still in debt for its earlier
loads, and so has more of its later commits refused. The last three columns are therefore the harder test: each load ran on a new cluster, with `--only`.

| The neighbour sends | Writes | Reads | Reads from home | Alone: writes | Alone: reads | Alone: reads from home |
|---|---|---|---|---|---|---|
| Nothing | 223-225 | 71 | 1-3 | 223-254 | 71-77 | 1-13 |
| Queries with 3,000 conditions | 259-265 | 72-73 | 9-11 | 266 | 74 | 12 |
| Projections of large arrays | 237-256 | 71-75 | 9-16 | 258 | 72 | 10 |
| Wide lookups | 252-261 | 68-73 | 5-18 | 256 | 72 | 10 |
| Masks over large entities | 265-329 | 68-73 | 11-15 | 300 | 71 | 19 |
| Transforms of large entities | 224-253 | 66-68 | 2-5 | 256 | 71 | 8 |
| Index rows written and deleted | 233-280 | 66-71 | 9-14 | 295, 302, 335, **474** | 76-81 | 31-42 |
| Transactions with many queries | 259-317 | 68-72 | 6-12 | 265 | 72 | 8 |
| Commits of ten megabytes | 256-268 | 68-69 | 10-13 | 265 | 74 | 16 |
| Commits over many groups | 225-234 | 66 | 1-2 | 248 | 69 | 5 |
| Abandoned reads | 258-266 | 67-69 | 9-13 | 259 | 74 | 11 |
| Abandoned commits | 226-256 | 66 | 3-9 | 284 | 71 | 16 |
| Everything at once | 236-256 | 67-68 | 8-17 | 319, 326, 409, **742** | 75, 75, 80, **176** | 29, 29, 39, 142 |

No call of `mail` failed or was refused in any of these runs. The highest peak of any node's memory was 1.8 GiB, and [the documented bound](../../docs/operations.md) is above 4.5 GiB.

**The aim was met in the whole runs, and missed in two of the 18 runs of a single load,** which are in bold. Both were on one machine, and their slowest seconds were in the first half of the load.
Reads from home with no write in flight are part of all reads, and are not judged by themselves. Their p99 is often ten times the calm one.

The neighbour pays for this: nearly all of its largest commits are refused or time out. In ten seconds its commits over many groups hardly begin,
because they first wait for their bytes. With `--seconds 40`, the p99s beside them were 228 and 66 ms.
[The journal](expensive-reads.md) says what limits the result.
