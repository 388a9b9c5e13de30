# A sick node, and an overloaded cluster

*Work leaves a node that cannot keep up, but only for nodes that have room.*

Every figure is one run on four cores of a very busy machine, where runs of one binary differed by a third in goodput. The counts are the better evidence.

## One sick node

A worker that has been overloaded or paused stops being well for six seconds, if a majority of the others has room. It does not resign, since a pong from before a resignation could later give it a lease that no writer waits for.

That left a stalled disk. Its pongs vouched only for what had been synced, so after two seconds each first read of a group that it led took a barrier, a campaign, a fence and a confirmation.
Two round trips would remain however those overlapped, which is too many for 150 ms. But the node knows which proposals wait for its disk, so now it names their slots, and vouches for the rest.

| `quorate bench sick --nodes-per-region 3 --writes 300`, p99 from 1 s on | Writes | Reads |
|---|---|---|
| Stalled, before that | 315 ms | 289 ms |
| Stalled, with that (and with a fence that begins beside the barrier) | 296 ms | 106 ms |
| With forecasts too: throttled, stalled, paused | 259, 261, 254 ms | 72, 102, 102 ms |

Nothing failed. Nor did anything when a region went dark, and its users' slowest operation took 1.04 s. From 1 s after it was cut off, a node refused 280 calls within 10 ms each.

That was repeated on a quiet machine of 32 cores, before [shares](a-share-of-the-groups.md), with `--nodes-per-region 3 --writes 3000 --users 150000`. That cluster saturates at 7,000 (write p99 345, and 714 at 8,000).
Nothing failed. Write p99 was 297, 258 and 259 ms, and read p99 103, 100 and 101. With us-east and then eu-east dark, their users' slowest operation took 1,187 ms.

Refusing at once was too eager at first: a commit in doubt was given up after four seconds, where it had waited for ten. Now only what has done nothing is refused early.

## All nodes overloaded

At twice the saturation, five nodes on one core did 364 of their best 612 writes a second. One gateway sent only 24% of its calls to its own region, and failed 24,393 over.
A long turn made a node seem quiet, and every call that it held was copied to the next.

| Change | Calls that failed over | Writes a second |
|---|---|---|
| None | 24,393 | 364 |
| A node that was overloaded in its last eight pongs is not taken for quiet, and gets no other region's calls | 18,469 and 32,857 | 391 and 321 |
| The same, counting a node that says that its links are full | 16 | 510 |

The wrong guess was that refusals were being passed round, but those were 531. The second row did nothing because long turns delay pings, so starved nodes report full links, which the gateway did not count as overload.

Reads then kept 98% of their best rate, and writes 83%. **Latency was not normal five seconds afterwards:** clients retry for ten seconds, a retry looks new, and the median write still took two seconds.

## Coming back

`quorate bench comeback --writes 600 --users 60000` is about 70% of saturation. In two runs nothing failed as a slow region or a stalled disk recovered, or while each region was rebooted. One write failed while its region was slow.
After a power cut the nodes were ready in 10.2 and 8.0 s, and nothing failed from ten seconds after that. It was not run without [void ballots](../protocol/one-fence-for-a-shard.md).
Writes came back later than reads. Many were told that their transaction had not begun yet, presumably because the running time had fallen behind the gateways' reading of it.
