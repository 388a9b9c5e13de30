# Measuring without flattering the store

*Full mailboxes beyond memory, two commits under one generator, and a first attempt at a cheap generator.*

2027-01-01. All figures are from a shared virtual machine of 32 cores that was busy with other work, so they show that
the measure works and are not results. `docs/benchmarks.md` describes the commands.

## The problem

The `mail` preload gave 95% of users one short message, and all of it fitted in memory. A query returned 12 rows on
average, and the nodes read about 2 bytes from disk for each operation. Real mailboxes hold megabytes. Our checks had
missed this because the reports had no figure for disk reads, and did not say how much traffic the nodes had learnt from.
We also could not point one load generator at two versions, or ask what one node gains from more cores.

## Keeping the data out of memory

| Option | What we found |
|---|---|
| A small `cache_mib` alone | It does not limit the kernel's cache, which then holds everything. Not built |
| Direct I/O in the store | It changes the server, and older commits lack it. Not built |
| Dropping the whole machine's cache | It needs root, and disturbs everything else on the machine. Not built |
| **A memory cgroup for each node** | Chosen. It counts the kernel's cache exactly, but needs privileges |
| **Evicting the nodes' files ten times a second** | Chosen as the substitute. It needs no privileges, and is harsher |

The cgroups are made inside the benchmark's own, so that a limit on the benchmark still holds for its nodes. A node
joins just after it has started, and what it has resident by then is taken off its limit.

Small trials are hard, because a node needs some memory whatever its data. With 8,000 users and 256 MiB, `ccf67b4`
finished the preload with 236 MiB resident, and one node ended during the load, presumably killed for lack of memory. The
benchmark now stops at once when that happens, and the default limit is never under 512 MiB. A run with too few users or
too much memory is labelled a trial in its report.

At first the limit held during the preload too. With 15,000 users and 512 MiB, a node ended during that, once the preload
had 12 cores. The preload is not what we measure, so the cgroups now only count until it is over.

One trial of `ccf67b4`, on 12 cores, took 68 s to preload 15,000 users (2.5 GiB). Each node then had 2,157 MiB on disk,
4.2 times its 512 MiB of memory. A compiler ran beside it, and the generator was late by 21 ms at p99 in the cold phase,
so some of the difference between the two phases is noise:

| `mail --mailboxes full --users 15000 --writes 500 --cold-and-warm --seconds 20` | Cold | Warm |
|---|---|---|
| Write p50 / p99, ms | 130 / 342 | 73 / 226 |
| Current read p50 / p99, ms | 9.6 / 103 | 0.48 / 15 |
| Server CPU for an operation, µs | 558 | 667 |
| Bytes read from disk for an operation | 9,032 | 2,743 |
| Rows for a query | 20 | 20 |

We have not yet run the full 50,000 users, which need more disk than this machine had free.

## Another version's server

The first idea was to start the other binary's nodes from our own demo. But the way to create a cluster has changed since
`ccf67b4`, and configuration files will change again. Each binary's own `quorate demo` knows its nodes, so `--server` runs
that, and relies only on the demo's flags and its control socket.

`bench reads` starts that whole demo on the measured node's cores, and moves the other processes away afterwards. Moving
the measured node instead would be wrong, because a node chooses its number of threads from the cores that it finds at its start.

## The load generator's cost

We aimed for 15 µs for an operation of `mail`, and 8 µs for a read. **We missed both.** A profile of reads showed where the time went:

| Percent of the generator's CPU | Before | After |
|---|---|---|
| The `h2` and `http` crates | 28 | 35 |
| Allocating, copying and comparing memory, much of it for `h2` | 25 | 30 |
| Reading and checking answers | 20 | 11 |
| The kernel | 9 | 10 |
| Tokio, clocks and the client's own code | 10 | 10 |
| Histograms | 4 | 4 |
| Encoding requests | 3 | 1 |

We encode lookups and listings directly, read each entity's properties in one pass, and fill the histograms in batches.
The two generators then ran side by side against one demo, on one thread each, and swapped cores between runs:

| µs for an operation, with `--gather-us 1000` | Before, core A | After, core A | Before, core B | After, core B |
|---|---|---|---|---|
| `mail` at 13,500 operations a second | 52, 46 | 52, 47 | 35, 34 | 38, 31 |
| 40,000 reads a second | 24, 26 | 24, 27 | 16, 18 | 14, 15 |

In a closed loop a read went from 18.4 to 15.8 µs with 1,024 in flight on one thread, and takes 12 to 13 µs with 128 in flight.
So reads gained up to a seventh, and `mail` gained nothing that we could measure. Which core a run got mattered more.

Our wrong guess was that the time went to our own instructions. The profile is flat, and its peaks are at the first touch
of some memory, so we now believe that it goes to cache misses; this machine has no counters to confirm that. It fits that
the same code costs 80 µs on a thread that sends 4,500 operations a second. What is left to remove is `h2`, at about half. An HTTP/2
client of our own might reach the aim, but a measuring instrument is the last place where we want a protocol implementation
that nobody else has tested. At 31 to 52 µs, 2.25 million operations a second take 70 to 120 cores, by extrapolation, and a
million reads a second take 12 to 16. We later [wrote that client after all](a-cheaper-load-generator.md).
