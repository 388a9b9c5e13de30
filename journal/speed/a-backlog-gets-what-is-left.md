# A backlog gets what is left

*Why overload made work dearer, and why that outlasted it.*

## The problem

[Five servers](five-servers-through-gateways.md#at-a76d22cc) still failed a load that they had carried for seven minutes, 30 s after an overload. One machine shows the same with one core for each node, if the load afterwards is
60% of saturation, and not [the 40% that we had tried](commits-give-way-first.md). We read all nodes' and gateways' counters every two seconds, at 9,600 writes and 77,000 reads a second, which is twice saturation, and then at 3,000.

| A second | Before | In the overload | 5 to 11 s afterwards |
|---|---|---|---|
| Calls refused for want of a turn | 0 | 8,000 to 26,000 | 1,200 to 11,000 |
| Calls refused at once, since held calls filled their connection's memory | 0 | 48,000 to 112,000 | 0 to 300 |
| Calls sent abroad | 0 | 0 to 30,000, in bursts | 0 to 1,200 |
| Reads with a barrier | 700 | 600 to 5,900 | 500 to 900 |
| Takeovers | 0 | Up to 250 | Few |

So it was not leases, leaders or catch-up. The nodes were busy refusing reads, which cost no more to answer. There were four causes.

1. **Warm reads were queued as soon as a round had taken 2 to 10 ms.** In the long turns of an overload that happened in every round, and a queued read costs several times a warm one.
2. **Only 64 or 128 calls started in a turn,** however long other regions' commits had made it. So reads were shed while commits could still have given way.
3. **The rate of retries had a floor of 200 a second on each worker.** The five servers had 30 workers, so 6,000 of their 10,000 writes a second. Those competed with new writes, which were refused and joined the backlog.
4. **Gateways hedged the retries that were waiting.** At the other node they looked new.

## What was chosen

1. A round answers all its warm reads, unless the socket has not been empty for 100 ms.
2. One more call may start for each 25 µs of other work in the last turn, while pings wait for less than twice their target.
3. Retries have a window in place of the rate, with no floor. It counts new commits too, and holds pings at 20 ms. A retry that has waited for four seconds in vain goes last when it returns again, and gets only 10 ms. Large commits give way to retries.
4. A node that holds retries says so in its pongs. Its own gateways then hedge nothing, and others send it nothing.
