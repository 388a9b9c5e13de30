# Every read has a budget, and every project a share

*Budgets for reads, and what one project may take of a node.*

2027-01-01

## The problem

The outside audit showed that a token which may only read could stop a node. One query of 1.7 kB over one entity held the thread that serves
sockets for 32 s. Forty such queries kept their own token from being revoked. Lookups of 9 kB took gigabytes. A cursor that had lost
a byte gave different results with and without an index, a limit changed a count, and a sum of doubles depended on the replica.

**Why our checks missed these.** The budget of a read counted the bytes of rows, and we had only ever measured queries whose cost
is their rows. The differential test used only cursors that the engine had just made, and the fuzzer broke a cursor's seal
whenever it changed the query. The model of aggregations had the engine's rule for limits copied into it, and accepted any double as a sum. No
benchmark had a second project.

## What we chose

**Make each step linear, and then count it.** An entity's bytes are walked once for all the names in a query, and only the values that are named get
decoded. Each condition is a binary search. A read's mask copies bytes without decoding them. A meter (`entity/meter.rs`) counts all
of this in units of about a nanosecond. On thirteen shapes of query over rows in memory, a unit took 0.3 to 1.1 ns (the ignored test `calibrate`).
The dearest query now takes 6 ms an entity. Counting a mailbox of 100,000 messages without an index takes a tenth of the budget.

**Start again instead of suspending.** A read that outgrows its thread starts again with 32 times the budget, and then with 256 times that. A search that
could be suspended would waste nothing, but it would have to be written as a state machine over RocksDB's iterators.

**Cursors have two defences.** One that is not a whole position is refused, and a backward scan does not narrow itself by such an edge.
The differential test goes behind the first to test the second. Taking either out fails a test.

**A lookup asks its groups in waves,** each group with a part of the room that the reply has left. An equal part for each group, with
the rest deferred, would be simpler. But a thousand entities of 10 kB would then come one to a reply, and the Python client gives up after 128 replies.

**Projects share by three simple rules.** A limit gives a project three quarters of what the others leave. Waiting lines take projects in
turn. And while two projects use a node, each has a token bucket for each kind of expensive work (now `admission/quota.rs`).

**Deferred keys still come from a later state.** A deferred key is an ordinary key, with no place for a snapshot, so the documents say
when a read-only transaction is needed.

## What failed

- **A library for exact sums.** With `xsum` 0.1.6, the differential test found a sum that should have been -1.5 and was -1.5000000000000002. We did not
  look for the cause. Our own accumulator is sixty lines, and is tested against the processor's addition.
- **Low priority alone.** It protects the cores, but not the disk, the links, or the thread that sends large replies.
- **Low priority for long applies.** They hold the store's one write lock, so we took it out again.
- **A smaller budget for index upkeep,** to shorten the time that an apply holds that lock. The indexes were then built again in the background, which is not paced,
  and an honest commit of 30,000 messages lost its index.
- **A token bucket at each node, by itself.** A flood makes all five regions overdraw at the same moment, and every replica then gets five
  commits of 10 MB at once. The nodes took each other for unhealthy, and in nine seconds there were 729 takeovers and 6,071 transactions sent again. A commit that
  overdraws now goes at a random point of the time that pays for it.

## The first measurements

`quorate bench neighbour`, one run each, with all five nodes, the emulated WAN and both clients on four cores of a machine whose load average was
130 to 200. `mail` at 500 writes a second takes half of those cores, so all but the first run used `--writes 200`. The figures are noisy.

| | `mail`'s operations that failed | Its failed calls | Peak memory |
|---|---|---|---|
| Pools, and buckets for reads and large commits (500 writes a second) | thousands | 36,947 | 1,684 MiB |
| Long applies have a bucket too | 2 | 20 | 1,450 MiB |
| Large commits cost four times as much, are spread out, and are hedged later | 0 | 171 | 1,244 MiB |

The last run's p99s, in ms:

| The neighbour sends | Writes | Reads |
|---|---|---|
| Nothing | 263 | 69 |
| Dear queries, or projections | 250, 257 | 75, 73 |
| Wide lookups, masks, or transforms | 495, 363, 330 | 100, 72, 57 |
| Index rows, or commits of 10 MB | 467, 289 | 74, 43 |
| Transactions with many queries | **636** | 114 |
| Commits over 2,000 groups each | **5,685** | **1,866** |
| Reads, or commits, that it abandons 5,000 times a second | **712**, 311 | **241**, 129 |
| Everything at once | 404 | **245** |

So the aim, no failure and at most twice the p99 at 500 writes a second, was not shown then. Reads that are answered locally suffer most: their p99 went from 6 ms
to between 12 and 240, and to 1,661 beside the commits over many groups. The price of a group in such a commit was doubled after this run.

At 500 writes a second, `mail` then had no failure under the first nine loads, but 148 of its writes failed beside the commits over many groups. Thousands of
their parts waited for the same bucket, each with its own timer. Now only one part of each commit waits. In one more run of that load no operation failed, but 1,613 calls
were refused, and the p99 of writes was 6.4 s against a calm 258 ms.

## What a quiet machine showed

On eight cores with nothing else running, the loads of reads already met the aim, and every load of commits missed it. We sampled each thread's processor
time once a second, and timed the steps of each write to the store. There were five causes.

1. **The limits switched themselves off.** A node counted as shared for three seconds after requests of two projects had followed each other. A project whose
   calls all wait for their share sends nothing new, so after three seconds all of its backlog was let go at once. This was the stall beside the commits over many groups,
   and it came back every four seconds. Now a project is limited while any *other* project has used the node. Commits from other regions count too.
   Our test of the buckets never let three seconds pass, and the benchmark does not judge its rests, in which the long applies were let go.
2. **Idle cores were a discount on writes.** The store writes one batch at a time, however many cores are idle. A transform of thirty large entities writes 27 MB, and
   votes waited 110 to 520 ms for it: up to 110 ms to copy it into the write-ahead log's buffer, as much again when the next small commit made that buffer grow, up to 140 ms to write it, and
   only about 25 ms for RocksDB. The second copy is gone. Writes have a fixed share, a project has one long apply at a time, and a longer apply is charged more.
3. **A healthy reader lost its lease for all groups.** When it took over one of the neighbour's groups, it had to refuse the old leader's last slot, and could not supply that slot
   until its paced apply had run. The old leader waited it out and punished it. A leader that has been outbid now punishes nobody.
4. **A waiting apply looked like a stalled leader,** so its group was taken over every few seconds.
5. **Each promise carried every unapplied entry, on the connection that carries votes and pings.** We counted 237 promises of up to 18 MB in 45 s. They made nodes look unhealthy, which caused more
   takeovers. In one run that did not end, and 34 of `mail`'s writes failed. Now a promise leaves out the slots that the candidate has released, and a leader that has not failed is not
   replaced while large entries wait. In the simulator a long apply had never taken long, and now a script can hold one up.

The table gives the p99 of `mail`'s writes in ms, against a calm 223 to 257. Each figure is one run of 8 to 25 s, with `--users 20000` or fewer.

| | Transforms | Index rows | Many groups | Abandoned commits | Everything |
|---|---|---|---|---|---|
| Before | 626, 1,033 | 598, 1,059 | 695, 3,101 | 662, 934 | 1,059 |
| Cause 1, and no discount | 540 | 628 | 227 | 615 | 909 |
| One copy, one apply at a time, half the burst | 271 | 377 | | 289 | 450 |
| Longer applies cost more | 254 | 315 | | 276 | 322 to 407, and once 1,473 |
| Causes 3 and 4 | 253 | 299, 1,025 | | 257 | 401, 412 |
| No voluntary change of leader while large entries wait | | 294 to 309, and once 6,463 | | | 281, 292 |
| Short promises | | 265 to 424 in six runs | | | |

Cause 3 shows in reads from home, whose p99 beside the transforms fell from 99 ms to 5. The collapse was rare before the last change, so the runs of index rows without it since then, about fifteen,
are weak evidence that it is gone. [The benchmarks](results-up-to-c64d4c4.md#a-noisy-neighbour) have the final figures.

**Wrong guesses.** We blamed the stall on the burst of new groups that each node allows, and expected RocksDB's insert to be most of a long write. We suspected the
building of indexes, whose thread was never among the busy ones.

**Not tried.** A large batch could be written to a file of its own before it takes the log's lock, but that changes how damage is recognised. Large promises could go on the bulk
connections, but one could then arrive after its sender's seat had been recovered, and we had no argument that this is safe.

## What is left

- The store writes one batch at a time, so the largest commits still hold up every replica's votes for 50 to 350 ms. They are only rare now.
- A project may use its burst of every kind of work in the same second, at every node. That probably explains the miss beside everything at once.
- A promise still carries the entries that are not yet released, up to 8 MiB and one entry, in front of other groups' votes.
- Large messages are encoded and checked on the thread that serves the links.
- Floods of cheap or abandoned calls, and of uploads on new connections, are paced only as all traffic is.
- On a shared node, an honest bulk load gets the same small share as a hostile one, even if the other project is nearly idle.
- A project's paced applies can lag for minutes, and a shard's cursors and recovery wait for them.
- Building indexes in the background is charged to nobody.
