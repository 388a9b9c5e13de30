# What a write copies, and where version 14 lost its CPU

*The aim was 0.7 of `b299f29f`'s CPU for a write. **It is missed: a write takes 1.02 to 1.05.** The loss since that release is traced, and nearly all of it is compaction.*

## The problem

A write of 1.5 KB made 425 allocations and copied over 700 KB, and each replica took 114 µs for it where 39 was the estimated least. On top of that, version 14 was a tenth dearer than `b299f29f` ([bug 6602](../bugs/bug-6602-version-14-does-less-with-full-cores.md)).
We guessed that the copies were the cost, and that tracing, credit and new checks were the loss. Both guesses were mostly wrong.

## Which threads have become dearer

`scripts/thread_costs.py 2145:17160 4000:1 1200:9600 3300:26400` ran three times for each version, in turn, on 32 quiet virtual EPYC cores. All were built with `--release`, and `b299f29f` made the load. No answer was wrong.
"Before" has the crates of `48466a72`, and "after" has the changes below. "After" always ran right behind "before". The figures are µs for an operation, of nodes and gateways together.

| 2,145 writes and 17,160 reads a second | `b299f29f` | Before | After |
|---|---|---|---|
| **All** | 222; 213; 202 | 238; 231; 221 | 229; 220; 220 |
| Workers | 129; 128; 123 | 131; 128; 123 | 127; 121; 120 |
| Gateways | 49; 48; 46 | 52; 50; 48 | 51; 48; 48 |
| **Compaction** | **15; 13; 11** | **26; 28; 26** | **28; 30; 29** |
| Checkpoints | 7.1; 6.2; 4.6 | 7.0; 5.9; 5.6 | 5.1; 4.0; 4.6 |

| 4,000 writes a second alone | `b299f29f` | Before | After |
|---|---|---|---|
| **All** | 1,197; 1,174; 1,124 | 1,249; 1,228; 1,191 | 1,232; 1,194; 1,182 |
| Workers | 681; 681; 654 | 670; 672; 649 | 664; 628; 618 |
| Gateways | 208; 211; 206 | 210; 216; 209 | 219; 212; 211 |
| **Compaction** | **108; 121; 108** | **164; 182; 180** | **184; 203; 206** |
| Checkpoints | 61; 49; 47 | 61; 47; 44 | 46; 38; 37 |
| The thread that tidies | Under 6 | 16; 7; 7 | 7; 7; 7 |

| Other loads | `b299f29f` | Before | After |
|---|---|---|---|
| 1,200 writes and 9,600 reads: all | 324; 318; 320 | 349; 327; 329 | 333; 328; 332 |
| 3,300 writes and 26,400 reads: writes done a second | 2,759; 3,355; 3,243 | 2,349; 2,482; 3,283 | 3,185; 3,064; 3,193 |
| Writes that failed | 7,035; 0; 0 | 14,280; 3,687; 0 | 28; 8; 17 |

So of the 17 to 19 µs that version 14 had lost, compaction has 11 to 15, gateways 2 to 3, and tidying 1 or 2. **The workers had lost nothing.** In a profile, half of the compaction threads' own time was zstd.
That is the price of [packed tables](../storage/packed-tables.md), which buy two fifths of the disks. These stores are small, so nearly every compaction reaches the last level. A large one pays in more levels instead.
A quicker level of zstd, or none while a store is small, would win some of it back. Neither was tried, because they must be judged on real mailboxes, and the second would flatter only the benchmark.

The calls' traces and the counting for `quorate top` have about 0.7% of a worker's profile and 1.5% of a gateway's, with as many reads as writes. That leaves out what they add to the size of futures. We left them as they are.

**Compaction took 20 to 26 µs more for a write after the changes, in all three runs,** which undid about half of their gain. No change touches it, and we did not trace that. It may be the order of the runs, or that checkpoints fall due by measured work and so at other moments.

## What is copied

A preloaded `memcpy` counted its calls and bytes by return address, during 3,955 writes of a fixed seed. The totals repeat within 1%. They are of all five nodes, and leave out copies of up to 128 bytes that the compiler does itself.

| For one write | Before | After |
|---|---|---|
| Calls | 4,277 | 3,659 |
| KB | 787 | 613 |

Before, about 250 KB were futures. Each `await` of an `async fn` copies its whole future twice, so an inner one of 3 KB is copied again at each of seven levels above it. About 160 KB were an execution's result on its way from the forecast to the apply,
and 110 KB were received messages of 200 bytes, each moved a dozen times. The write's own bytes are only about 90 KB.

## What each change gains by itself

Two clusters ran side by side on the same busy cores, twice, at 600 writes and 600 reads a second. The figures are samples under the named function, of about 28,000 in the workers. A difference of under twice the square root of its count may be noise.

| Change | Measured in | Before | After | Of the workers |
|---|---|---|---|---|
| A view of a cached group checks its record once and not twice, and is built in place. Whoever gives out rows still checks afterwards | `View::new` | 477; 445 | 323; 259 | −0.6% |
| Inner futures are boxed, so that the outer ones are smaller | The calls at their home, with the leader's forecast | 6,970; 7,154 | 6,808; 6,969 | Up to −0.6% |
| Two packings are compared by a quick hash of their checksums, without encoding the state. **[Taken out again](../bugs/bug-6910-two-flipped-bits-pass-a-quick-hash.md)** | `seal::twice` | 756; 715 | 574; 594 | −0.5% |
| A batch of messages prefetches its shards' replicas | Receiving, with its prefetching | 1,874; 1,847 | 1,731; 1,746 | −0.4% |
| A received message is checked where it lies | `memmove`, which has all the other savings of copies too | 2,067; 1,983 | 1,694; 1,790 | −1% for all |
| A result stays in one box, and a job prefetches its votes and rows | Applies, with their prefetching | 1,840; 1,897 | 1,789; 1,900 | None: the misses only move |
| The check of an execution decodes the head's indexes once, if they have not changed | `is_intact` | 574; 650 | 582; 621 | None that shows |
| An entry is encoded for its digest without being measured first | `Execution::following` | 131; 151 | 114; 138 | None that shows |
| A batch of confirmations prefetches its groups. **Taken out again** | `Store::append`, in one other pair | 1,148 | 1,134 | None |
| **All** | The workers | 27,528; 28,542 | 26,615; 27,969 | **−2.7%**, and −1 to −7% on the quiet machine |

**A checkpoint now prefetches along its list of groups,** one pointer further in each of four steps. That is the only change on its thread, which took 16 to 25% less for a write. Prefetching works there because hundreds of groups are known ahead. A worker has one or two jobs at a time.

## How far from the roofline, and why

With writes alone, workers take about 630 µs for a write, the store's other threads 350 and gateways 210. The estimated least is 240 in all, so we end **five times above it** on this machine, where a node and its gateway share a core.

**A fifth fewer copied bytes gave 1% of the workers' time.** So the copies are not the cost. `memmove` has 6% of the profile, and is mostly where a cold line is first touched.

| Of the workers, before | Share | What it would take to remove |
|---|---|---|
| Calls at their home, without the leader's forecast | 21% | No step has much over 2.5% |
| Executing, five times | 11% | Fewer replicas that execute |
| Packing twice, and checking the result | 5% | The defences against flipped bits |
| Applies, and prefetching for jobs | 6% | |
| The protocol's steps | 10% | Fewer than 20 votes |
| Logging votes, and decoding messages | 5% | |
| The kernel | 14% | Longer windows |

A write at 0.7 would have to lose 370 µs, which is more than half of all the workers' time. Without the kernel and `memmove`, no function has 2% by itself. **We see no change of the data's shape that gives that.** What could is a weaker guarantee, fewer executions or longer batches, and [those have been weighed](the-write-path-near-its-limit.md).

## Not built

| Idea | The most that it could give, by the profile |
|---|---|
| Compare the second packing with the first as it is made | 0.6% |
| Checksums with AVX2, from another library | 0.7% |
| Keys inside the runs of changed rows, so that a search stays in one allocation | 1% |
| One table of changed groups for a partition, and not one for each shard | 0.3% |
| Keep a checkpoint's buffer, to save its page faults | 0.7% of a node, for up to 256 MB that stay resident |

## Instructions

The machine has no counters of instructions, and a node crashes under Valgrind 3.19, where `rustix` looks for the vDSO. But the store's own example runs there:

    valgrind --tool=callgrind target/release/examples/replica /dev/shm/replica --users 1000 --messages 3 --rate 250 --reads 250 --seconds 10 --unconfirmed 0

After the changes, the store takes about **139,000 instructions for a write at one replica**, without its background threads: 48,000 to execute, 39,000 to pack twice and check, 12,000 to log the vote, and 40,000 for the rest.
A second run's forecasts were within 4% of the first's. At two instructions a cycle, the store alone would take 27 µs of the 39 that were estimated for the whole replica. So that estimate is too low for this code, even with every cache warm.
The count is as flat as the profile: of a forecast's instructions, checksums of long values have 12%, `memcpy` 6%, and nothing else over 5%. Allocations were not counted again.
