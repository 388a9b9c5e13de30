# A late peer gets no lease

*Why the excuses that kept leases through an overload were replaced by one comparison with the majority.*

## The problem

[When the cores are short](when-the-cores-are-short.md), a peer could be 1.4 s late and stay healthy. It got grants of a second, and no wait for it was ever punished. That kept leases alive through an overload.
But a node that had just restarted was 1 to 2.3 s behind its peers' messages while two others were saturated, and so it kept its lease too. Every write to its groups waited that second out, and the write p99 was 1.2 s in all regions (bug 6102).

## The options

| Option | What came of it |
|---|---|
| A node that comes back is not well until it has room | In a trial, waits for a lease fell from 9,263 and 5,982 to 11 and 1,711, and the write p99 from 1,389 and 2,294 ms to 857 and 992. But a node that is not well also loses its groups, and one run with this rule collapsed |
| No excuse at all: a peer that is 350 ms late gets no grant | That is the code before the excuses. When all were late, three or four nodes of five had no lease for half a minute |
| Compare each link's delay with its own shortest round trip | A path that has become longer for good would never have a lease again. Not built |
| **Compare the peer with the majority** | Chosen |

A write waits for its majority in any case. So a lease costs it only the time by which its holder is later than that, and a queue that delays everybody costs nothing.
A peer gets no grant while its newest pong answers a ping that is over 350 ms old, and half a lease older than the majority's. It stays healthy, keeps its groups, and serves no penalty, so its lease is back with its first prompt pong.

## What it replaced

Three excuses went: no penalty for any peer that can be heard while the cores are short, none for a healthy peer that has no room or full links, and no renewal of a penalty while the cores are short.
One is left, for a peer whose grants this rule is already withholding.

## The price

A single region behind narrow links used to keep its lease, and now takes barriers while its queue is 250 ms longer than the others'. If it also leads its groups, no write gains from that. Grants belong to links, so they cannot tell.

In the script `leases/a_peer_that_is_later_than_the_majority_gets_no_lease`, a write beside a region that is 900 ms late takes 70 ms.
On real nodes near saturation, the write p99 after a return was 1,368, 2,257 and 1,989 ms, against 2,253, 3,305 and 1,559 before. Those ranges overlap, and [the same runs](a-ceiling-fences-an-absent-leader.md#near-saturation) had other changes too, so no gain is shown there.
