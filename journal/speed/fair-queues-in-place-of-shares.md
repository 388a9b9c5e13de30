# Fair queues in place of shares

*No project has a fixed share any more. The one that has used least goes next, and nothing is refused while a thread is free.*

## The problem

Seven classes gave each project a fixed rate for 3 s after any other project's request. That caused two bugs.

- **Bug 3064.** A trace of every background job in a run of the check showed that the ordinary project used 0.67 cores of `medium_read` on five nodes, where its share was an eighth of a core on each. It was in debt from the 45th second on, and 10,696 of its jobs were refused while threads stood idle.
  72% of those were reads of one group, which took 6% of the time. A quarter of the time went to attempts that were given up and begun again as long reads.
- **Bug 3113.** Beside two writes a second, an import got 125 groups a second.

## The options

| Option | Result |
|---|---|
| [A share that grows while the neighbour is idle](a-share-beside-an-idle-project.md) | Three variants were tried earlier. Each was either slow or harmed the neighbour |
| Larger shares | Not tried. The cliff would only move |
| Threads of low priority | [Bug 136](../bugs/bug-136-busy-cores-starve-large-requests.md) showed that they miss every deadline beside busy programs, so the priority stays |
| Turns by request, as the queue already had | A project with jobs of 200 ms gets a hundred times the time of one with jobs of 2 ms |
| **Turns by the time that was used** | Chosen |

## What was built

Every class has start-time fair queueing, in `admission/queue.rs`. A flow is charged only while somebody waits, so a calm node keeps no accounts, and an ordinary call looks nothing up.

| Share | What now does its job |
|---|---|
| `medium_read`, `prepare` | One class of eight threads, `background` |
| `long_read`, `long_apply` | Their threads. A long apply no longer pauses, which also ends the cause of [bug 1250](../bugs/bug-1250-a-throttled-replica-falls-behind-for-good.md) |
| `heavy_read` | The worker's time is charged in the queues of calls, as one call for each 25 µs. A wide lookup takes its groups from the turn |
| `bulk_write` | Each group of a wide commit queues as a commit. Large ones have the rate of uploads, and 16 MiB in progress. Tabs went with it, and so did a gateway's payment before a wide commit |
| `large_outcome` | An entry that recalls large outcomes is a long apply already |
| The three rates of slow connections | One class, in which the three kinds take turns. New connections get all of an idle worker, so their head start after a node's start went too |

A search that outgrows its 30 ms now takes a free thread for long reads and goes on. It begins again only if none is free.

## What failed

- **Raising a flow to the queue's clock whenever it was charged.** A job's cost is known only when it ends, so the clock jumped by whole jobs, and flows with short jobs lost their credit. With jobs of 2, 20 and 200 ms, the three projects got 60, 64 and 116 s of four threads in a minute. The clock is now the least that any waiting flow has used, and only an idle flow is raised to it.
- **Giving the merged class of strangers the sum of its parts,** half of the other work. Beside turns of 50 ms it made turns of 112 ms, so it has the 30% that new connections had.

## What it gains, and what it costs

In simulated time, eight projects with jobs of 2 to 300 ms each get 29 to 31 s of four threads in a minute.

An import of 40,000 small groups into `quorate serve` ran beside a neighbour that wrote ten times a second. The builds alternated three times on four cores of a very busy machine, with files in memory, so trust only the large differences.

| | `c604fd7e` | With fair queues |
|---|---|---|
| The import alone, s | 4.7, 5.5, 5.9 | 5.8, 7.9, 8.1 |
| Beside the neighbour | Stopped unfinished after 12 s, three times | 7.4, 6.0, 7.6 |
| The neighbour's median write, ms | 3, 3, 4 | 48, 60, 95 |
| Its worst | 37, 86, 59 | 990, 348, 1,025 |
| Its failed writes | 0 | 0 |

**The neighbour pays.** An import now fills the node, and a fair queue orders only what has not started. The neighbour's write still waits behind the commits that are in progress.
The import alone was also slower in all three pairs. That was not traced. The window of commits may be too tight for it, now that it follows a worker's own turns.
`quorate bench neighbour`, `quorate bench hostile` and the test of all floods at once were not run.
