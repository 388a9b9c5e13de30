# Packets at 400 machines

*A published map lets an application keep each user to one gateway, which wins. A hop within the region cost more CPU than it could save.*

**The problem.** With 80 nodes and 75 gateways in a region, each pair exchanges about 160 calls a second. A [beat](calls-and-votes-share-packets.md) of 4 ms then joins hardly any.

**By Poisson's law,** a link with `r` calls a second and a beat of `b` takes `(1 - exp(-rb)) / rb` packets for a call, each way. A beat is shortened once five calls share a packet. These are estimates.

| | A gateway's links | Calls a second on each | Packets for a call, both ways |
|---|---|---|---|
| Each gateway calls each node | 80 | 160 | 1.48 |
| A hop: it calls one node in each block of nine, which passes calls on | 9, and 8 more at each node | 1,400 | 0.76, if the second leg had a beat too |
| A map: its users are those of two or three nodes | 2 or 3 | 4,000 to 6,000 | 0.4 at most |

A hop through just one node for each gateway gains nothing, because that node's links to the others are as thin as the gateway's were. Hence the blocks.

## The trials

One gateway sent 6,000 current reads a second to a demo of twelve nodes a region, at `2d0c6ef8` with [the hop's patch](packets-at-400-machines-hop.patch) and blocks of four. With the map it had a twelfth of the places. The three took turns, and `scripts/count_segments.py` counted on the region's nodes, with acknowledgements.

| For a read, in each of three rounds | Segments on client ports, both ways | Those sent to other nodes | Nodes' µs | The gateway's µs |
|---|---|---|---|---|
| Each node is called | 0.67, 0.65, 0.82 | 0.23, 0.21, 0.20 | 94, 112, 95 | 21, 23, 22 |
| The map | **0.51, 0.36, 0.40** | 0.16, 0.12, 0.10 | **58, 60, 61** | 19, 23, 21 |
| The hop | 0.77, 0.62, overloaded | 0.35, 0.30 | 129, 119, 123 | 16, 18, 17 |

**These are weak figures.** The machine had four times as many busy threads as cores, so starved processes shared packets by themselves, and the medians were 6 to 93 ms. The nodes' time includes what twelve idle ones take. Each link had 500 calls a second, and not 160. There were no writes.
We had also preloaded only one region's users, so the benchmark took the reads of the other 2% for wrong answers. A second series with all users had no wrong answer, but the machine was busier still, and half of its runs fell behind. Its nodes took 65 to 86 µs without either, 54 to 59 with the map, and 112 to 150 with the hop.

**The hop lost.** A call that is passed on is no warm read at either node, and so costs them up to three quarters more. We had expected it to save segments on the client ports, and it saved none. We did not find out why.
A node that passed frames on without looking at them, and on a beat, would do better than this trial. But at best it has twice the map's packets, and one more node whose failure a call would meet.

**The map is kept.** A gateway answers `/map` with each shard's place when all are sorted by their node, so an application needs one multiplication, and no list of nodes or gateways. `/shard` spares it our hash of a root. Both are only advice.
It asks something of the application, so `quorate bench mail` follows it only with `--follow-map`. The twelfth that we tried had 8% more load than the mean, because a few users are busy. It has not run on real machines.

## The segments that real machines counted

In [a fifth of the peak](a-fifth-of-the-peak.md), servers sent 4.1 segments for an operation and received 2.1, where loopback had shown 0.84. We suspected bare acknowledgements, replies that miss the beat, and a connection for each pair of workers.

**It was none of those.** The figures were the kernel's totals, and the network's tunnel has TCP connections of its own on each machine. Counted by socket in a later rehearsal, ours took about 0.65 for an operation each way, half for clients and half for peers.
The surplus of two that were sent was the same in both versions, which fits bytes and not calls: the kernel counts what it sends in pieces of one MSS, and what it receives after those have been joined. In the table above, bare acknowledgements are a sixth to a quarter of the segments on client ports.
