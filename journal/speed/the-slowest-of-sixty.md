# The slowest of sixty

*One bad machine set the rate of the whole cluster.*

## The problem

Sixty virtual machines of 8 cores held 60 million groups. In steps of 20 s they carried 40,000 writes a second with no failure. At 70,000, three regions
still failed nothing, and the machines were half idle, but eu-east failed 8% of its writes. Over five minutes even 40,000 was too much: eu-east failed 1.5% of
its writes, and the other four regions none.

The refusals named the same few nodes. Other tenants took 25 to 40% of those machines' time, against 8% on average, and which machines they were changed
every few minutes. A node that is overloaded refuses its own region's clients, and we had ruled that nobody else is asked, lest the overload spread.
So the worst machine of the moment set the rate of the whole cluster, while four other copies of its shards had room.

## A longer beat: no

A machine that loses time loses it at each wake-up, so we first tried fewer of those. One run each, minutes apart, the second with caches that were still filling:

| `shortest_beat_us` | Write / home read p99 at 40,000 | Packets for each operation | The machines' CPU, µs an operation | Writes that failed at 55,000 / 70,000 |
|---|---|---|---|---|
| 1,000 | 286 / 46 | 3.4 | 544 | 6,579 / 22,459 |
| 2,500, and clients that gather for 2 ms | 337 / 88 | 2.6 | 479 | 1,732 / 2,995 |

It saves CPU, and fewer failed, but they failed in more regions, and everybody paid in latency. We kept 1,000.

## Asking the nearest region: kept

A request that its shard's node refuses is now put, once, to the nearest other region (now `node/router/search.rs`). What the node that the client called refuses
before routing it is not. Three things keep an overload from spreading.
That node refuses at once if any of its own clients is waiting. After such a refusal nothing is passed on for half a second. And a hot group or a flood of large
commits is never passed on, since it would be the same anywhere.

**The virtual machines could not tell us whether it helps.** The next steps there were worse than the first, with 21,608 writes failed at 55,000. But the nodes had just
been restarted, and other tenants now took 10% where they had taken 6. A controlled trial there was lost to a mistake in our script. So we made a slow machine of our own: fifteen nodes
on one machine at 6,000 writes a second, one of them on two cores, of which a real-time process took a share in slices of about 6 ms. Nothing failed with half taken. With 70%, for 15 s:

| Alternating runs | Calls refused | Writes that failed | Reads that failed |
|---|---|---|---|
| Refuse | 87,276; 130,980 | 965; 1,965 | 5,347; 11,905 |
| Ask the nearest region | 55,104; 35,628; 12,970; 43,151 | 953; 883; 296; 1,090 | 5,166; 3,777; 1,151; 5,308 |

Refusals fall by about two thirds. Failures fall too, but the ranges overlap. We believe that what still fails is the third of the region's calls that *arrive* at the slow node,
since our clients send a refused call to the same node again. With every node overloaded it costs nothing that we can see: in three alternating runs at twice saturation, 7,304 to 7,855
writes a second got done, against 7,226 to 8,414 before.

## Standing aside: dropped

The worst virtual machine had fallen behind its peers' votes. It had no lease and 24,000 groups under way, and it went on taking reads, which then timed out.
So we let a node that is short of CPU, and hears three regions late, refuse everything at once until it has caught up (`23e7c7d`, removed in `dea8a6c`).

It never began in the trials above, because links come before clients. With eight cores, 75 to 80% of them taken, and a test that also counted pongs that were overdue, it began
15 s after the trouble did, and 23,616 writes failed against 28,919, in one run each. A review also found that it could hold a node aside for as long as its links were slow.

## Left

A neighbour that is connected but does not answer holds a request that was passed to it for up to 4.5 s, since no third node is asked.
A slow node should get fewer clients, which is a matter for the load balancer, and fewer shards, which nothing does by itself. And at 70,000 the machines that failed used
under five of their eight cores. We suspect the protocol's one lock, whose holder another tenant can stop, but have not shown it.
