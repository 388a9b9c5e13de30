# Beyond saturation

*No single change of version 14 explains bug 6602. Both versions lose writes to reads, refusals and calls that go abroad. Retries now get a shorter queue, and a worker with idle time holds no commits.*

## The question

[An earlier comparison](overload-at-a621a51b.md) found a fifth fewer writes than at `b299f29f`. The suspects were the beats, the gateway's credit and admission by deadline. [One binary](beyond-saturation-switches.patch) had a switch for each.

Four clusters ran side by side on a quiet machine of 32 AMD EPYC cores. Each region's node and gateway shared one core, and `mail` had 40,000 users. Its load rose from 2,846 to 4,702 writes a second in five steps of 3 s, stayed there for 9 s, and fell to 1,980.
The last column is from 5 to 9 s after that. Figures are in the order of the runs. No check of the answers was printed.

| | The most writes a second in a step | Writes in the last 9 s | Barrier reads a second then | Write p50 and p99 afterwards, ms |
|---|---|---|---|---|
| `b299f29f` | 2,638; 2,771; 2,863; 3,062 | 357; 1,875; 1,516; 1,330 | 4,106; 2,733; 7,431; 9,417 | 1,204, 6,627; 452, 5,153; 684, 5,890; 440, 6,595 |
| `48466a72` | 2,479; 2,985; 3,281; 3,425 | 1,631; 2,412; 2,080; 1,717 | 4,232; 346; 304; 4,664 | 2,503, 6,685; 1,407, 5,521; 678, 6,644; 1,032, 6,119 |
| No beats | 2,986; 2,836 | 1,618; 1,554 | 335; 6,581 | 582, 4,882; 3,162, 7,053 |
| No credit | 2,845; 3,140 | 1,627; 1,303 | 2,979; 8,179 | 1,942, 7,479; 737, 5,988 |
| New calls wait for 0.5 s | 2,672; 3,467 | 1,518; 2,516 | 2,721; 354 | 5,521, failed; 728, 6,062 |
| Both of those | 2,865 | 1,557 | 6,140 | 645, 6,169 |
| The window ignores the worker's own delays | 2,872; 3,061 | 1,361; 1,722 | 6,515; 1,802 | 2,572, 6,816; 1,126, 7,217 |
| No hedges | 2,885; 3,635 | 1,577; 1,621 | 2,743; 6,607 | 577, 5,177; 1,368, 5,947 |
| Pings may wait for 60 ms, and not 30 | 3,079; 3,457 | 1,626; 2,129 | 5,329; 1,281 | 3,535, 7,062; 3,506, 7,594 |
| That, no credit, and 0.5 s | 3,761 | 1,727 | 10,094 | 4,522, 9,208 |
| **Retries start only while pings wait under 12 ms** | 3,079; 3,595 | 1,603; 2,432 | 2,661; 1,706 | **371, 2,634; 397, 2,843** |

## What that shows

- **The loss of a fifth did not come back.** One version's runs differ by more than the two versions do, and no switch moves the rate beyond that. All three suspects were wrong guesses, as far as two runs each can tell.
- **The cores stay full, of other work.** In the last 9 s the clients ask for 37,600 reads a second, which go first, and the nodes refuse 2,500 to 14,000 calls a second. The gateways' CPU rises from about 1.3 cores to 1.5 to 1.85, and the nodes' falls by as much.
  So a good run does about 2,400 writes, which is 80% of the saturation, beside half as many reads again as that had. To do 90% of the writes, reads would have to be shed too.
- **Runs tip over when calls go abroad.** Every run that did over 2,000 writes had fewer than 1,800 barrier reads a second, and none with more did over 1,900. When all regions are full, a call that leaves home gains nothing and costs a round.
- **Version 14 did recover worse,** because its retries filled the cores' queue as far as an overload does. `b299f29f` had a window for them, which was deleted with their class.
- The generator's one core was 80 to 99% busy, so some of the spread is its own.

## Retries get a shorter queue

The switch closed a gate before retries whenever pings waited for over 12 ms. In the simulated worker of `admission/tests/queue.rs` that gate made things worse: the window grew while it was shut, and all retries then started at once.
So the one window now aims at 12 ms while only retries wait. That form has not run on the quiet machine.

| After 20 s at twice the saturation | The mean queue before the core, ms |
|---|---|
| The target of an overload, which retries had | 30 |
| The gate | 45 to 58 |
| A target of 12 ms | Under 20 |

On a very busy machine, five nodes shared two cores, and `mail` went from 700 writes a second to 2,370 for 12 s. The builds ran in turn. The ranges overlap, so **these runs show no gain on real processes.** No answer was wrong.

| | `48466a72` | With the rules of this entry |
|---|---|---|
| Writes a second in the overload | 1,063; 497; 790 | 819; 1,093; 605 |
| Write p50 from 5 to 10 s later, ms | 317; 358; 135 | 188; 521; 257 |
| Write p99 then | 1,153; 3,944; 827 | 740; 5,710; 3,277 |

## A worker with idle time holds no commits

On virtual machines at the peak's load for each, nodes held commits for up to 3 s while their workers were 60 to 70% busy. The main cause there was a wrong shortest round trip. But the window made it worse.
A worker counts as saturated once it works or waits for a core for 80% of its time, and for a second afterwards. Its pings then had to wait under 30 ms. Beats and lost cores alone take 10 to 30 ms, which no smaller window shortens, so it fell to its floor.

The target now rises from 30 to 100 ms as the idle time goes from 5 to 20%, unless most peers are saturated or the worker's own pool or disk is late. A window that is too small makes idle time, and so opens itself.
In `admission/tests/links.rs`, delays of 20 to 50 ms held over a third of all commits, and now hold none.

In the same runs, waiting commits took all the memory for calls, so plain lookups were refused ([bug 6610](../bugs/bug-6610-waiting-commits-take-the-memory-of-reads.md)).

## What is left

An overload still looks like a burst until the queue has filled, and the gateway's window slows that filling. In the rig, the calls that are served from the sixth to the tenth second take up to 3 s. A known issue's test asks for 600 ms.
Refusing sooner would fail the bursts that bug 6103 is about, unless the rate of arrivals tells the two apart. That was not built.

No guard could be deleted for these rules. With those for wide commits they add five constants, so the aim of half as many is further away: `admission` has 69, `turn` 16 and `gateway/cluster` 65.
