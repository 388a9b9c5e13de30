# Links and calls between nodes

*Noticing a dead node, and reconnecting.*

## Who notices a dead node, and how soon

A paused node accepts connections and answers nothing, and a commit may rightly take a second during a
failover. So a time limit on calls is either too slow or wrong, and sending every slow call to a second
node doubles the load exactly when there is too much (reasoning only). We time *silence* instead: while
calls wait, the caller pings every 100 ms, and after 400 ms plus two round trips with no byte at all, they all
go to the nearest region. Later calls skip the node until a new connection has been made. Silence is counted
in the watcher's own wake-ups, so a caller that was paused itself blames nobody. A call to a node that is
alive gets a rival only after a second, and not while this node is overloaded. One whose ping is overdue now gets it
[sooner](../speed/the-queue-that-nobody-saw.md#a-paused-node) than in the run below.

`quorate bench kill --writes 2887 --users 100000` (70% of what 15 nodes carried on 32 cores; one run, 2c55f8a), in ms:

| | write p99 / max | read p99 / max | failed operations |
|---|---|---|---|
| no fault | 255 / 545 | 73 / 158 | 0 |
| one node killed | 280 / 750 | 136 / 477 | 0 |
| started again | 268 / 913 | 105 / 383 | 0 |
| paused | 332 / 1149 | 142 / 759 | 0 |
| resumed | 316 / 2298 | 113 / 539 | 0, but 245 calls were refused and sent again |

A whole write includes its aborted attempts, which is why its maximum is 545 with no fault. We did not
measure the other shards apart from the victim's.

## Coming back from the dark

TCP backs off while a path is dark, and a dial that began then may hang for seconds. So both ends dial every
200 ms without waiting for earlier attempts, an old session that has been silent for a second gives way to
the first new connection, and the end with the lower seat picks among them. (A handshake that has begun is now
[left alone for a second](a-storm-of-handshakes.md).) After 8 s of darkness, eu-east's
four links were up 0.37 to 0.60 s after the healing. Our first version tore sessions down on a fast
network: a bulk connection overtook the frame that begins its session. It now waits for it.

## BBR or cubic

We expected BBR to be simply better. One connection, 1,000 messages a second, a 65 ms round trip made by a
TUN device that delays and drops real packets of 1,500 bytes, 30 s, one run each. Delay beyond the path's
own, p50 / p99 / p99.9 in ms:

| | cubic | BBR |
|---|---|---|
| 0.1 MB/s, no loss | 0 / 4 / 13 | 0 / 10 / 150 |
| 1 MB/s, no loss | 0 / 3 / 7 | 0 / 52 / 264 |
| 0.1 MB/s, 1% loss | 18 / 110 / 133 | 2 / 116 / 170 |
| 1 MB/s, 1% loss | 14,915 / 26,578 / 26,715 | 19 / 243 / 333 |

BBR cuts its window to four packets for 200 ms every ten seconds, to measure the path, which would explain its
tail. Cubic cannot carry the rate at all under loss. A collapse is worse than a tail, so BBR is the default, and
`stream_congestion = "cubic"` is for links that lose nothing. Switching by itself when a stream backs up would
have both; it is not built. The demo's emulator sits above TCP, and shows neither effect.

## What an idle node costs

`quorate bench idle --nodes-per-region N --shards 400`, on one quiet machine (2c55f8a):

| Nodes | WAN connections per node | CPU per node | WAN bytes a second per node | Memory per node |
|---|---|---|---|---|
| 5 | 24 | 1.9% | 3,737 | 39 MiB |
| 50 | 24 | 1.5% | 3,740 | 33 MiB |
| 200 | 24 | 1.6% | 3,895 | 31 MiB |

Each of four peers has a stream, three bulk connections, and one for calls in each direction. Gossip keeps the
last two open, so a failover does not begin with a handshake. The 200 processes then served `mail` at 1,000
writes and 8,000 reads a second, with no failure and no wrong answer (write p99 245 ms). Under load a node also
connects to each node of its own region that it passes requests to, and that does grow with the region.
