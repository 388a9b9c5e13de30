# Calls wait for a repair

## The problem

After a power cut of all regions, reads were so dear that they starved the repair which would have made them cheap ([bug 9300](../bugs/bug-9300-a-cluster-under-load-stays-down-after-a-power-cut.md)).

## The decision

A gateway counts a shard as *under repair* if one of its holders has said that it is behind there, and every other has too, or is out. A call for such a shard needs a *place* at its node. Each node has at least eight, and more while its pings are quick, by the rule that paces wide commits. The other calls wait in the gateway, and go on when their shard is whole anywhere.

Among the other regions, a gateway now also prefers one that is not behind in the shard.

## What was tried

| Design | Writes done 16 to 28 s after the cut | Empty entries a second, at most |
|---|---|---|
| None | 6; 7% | 4,200 |
| Places, with only the nodes' old lists of shards | 128; 68% | 3,600 |
| **And a node is behind while a peer still recovers, and an unwell node counts as out** | 104% | 750 |
| **And a node that has not yet sent its list counts as out** | 97; 91; 133% | Not noted |

**A short leak is enough.** A replica that had recovered before its peers did not list its shard for a second or two. One gateway sent 10,000 calls in that time, and they stayed in the protocol for 4 s. In virtual time, the moment between a node's welcome and its first pong did the same, since a welcome has no list.

**Holding every call** was an earlier trial, of fourteen lines. It would refuse a light load that is served today, and would stop a shard for good that stays behind everywhere. Places need no time limit for a shard, because idle nodes get more of them.

**A flat list of waiting calls** had 24,000 entries, and was searched in every tick. They now wait by shard.

## The runs

Each region's node and gateway shared one core. The emulated WAN and the generator shared a sixth, where the scripts want one each. The rest of the machine was busy with builds. `mail` saturated at 2,500 writes a second. No answer was wrong.

| Fault | Before | After |
|---|---|---|
| A power cut of 1 s, at 1,700 writes a second: writes done 16 to 28 s later | 6; 7% | 97; 91; 133% |
| The same: operations that failed | 240,000; 196,000 | 105,000; 122,000; 70,000 |
| The same without a fault | | 99% |
| All nodes killed, or rebooted 2 s apart, with the third design above | | 105%; 132% |
| A quarter of the packets for 4 s: writes done 20 to 40 s later | 38%; 88%, in a run whose generator stalled | 99; 100; 102% |
| The same: operations that failed in the first 20 s | 9,585; 34,784 | 0; 3; 891 |
| A reboot every 12 s, at 65% | | No call failed. Write p99 was 1,020 ms |
| A node killed for 16 s, or twice the load for 6 s | | No call failed |
| A gateway with half its core, or half its link | | 106% and 98% of what was left |
| **A slow region: write p99, where 2,000 ms is the target** | 3,682; 3,707 ms, with 2 and 0 failed calls | **3,510; 3,391 ms**, with 0 and 4 |

Shares over 100% are the backlog. Before the fault, write p99 was 269 and 308 ms with the old code, and 272 to 284 with the new. So the cost on the hot path is within this machine's noise. It was not timed by itself.

## What stands in the way

**The full rate returns after 16 s or more, and the aim is 12.** One traced run spent that time so:

| Seconds after the nodes answered again | What happened | What the nodes did |
|---|---|---|
| 0 to 8 | Recovery and summaries | About 80% of a core each, with pings waiting under 15 ms. The gateway took most of the rest |
| 8 to 12 | Shards became whole one by one | The released calls delayed pings by 100 ms and more, and so slowed the other shards |
| 12 to 18 or more | Clients' retries, from up to 10 s ago | Saturated. Commits gave way to reads, and nodes refused up to 18,000 calls a second |

- **Repair still has no fixed share.** With the calls held it no longer gave way in the first phase, so a share would help the second, and clients that call nodes directly. `S=256`, which fixes the summaries' window, fills narrow links, so the share must be of the cores.
- **The third phase is plain overload.** It needs credit from the nodes, so that refusals move to the gateways.
- **All five replicas of a shard became whole within half a second of each other.** So it mattered little that a home which is behind keeps its calls when only some other region is whole.
- **[Bug 7092](../bugs/bug-7092-a-region-hardly-catches-up.md) was not run.** By reading, a link whose delay stays 25 ms above that at the last idle moment holds `FetchWindow` at 16 KiB, with a pause of three times the reply's time and the delay. That is some tens of groups a second for each link, which fits the guess there.

## The constants

A review counted 173 constants of overload and routing. This work adds `LEAST_PLACES`, and deletes none, so there are 174. The protocol also gained `CLOSE_WITHIN` and `REST_AFTER_DETOUR`. The only guard that went is the barriers' own spacing of pings.

The review hoped that these rules would replace more. Inquiries and `LONGER_BEFORE_FENCE` still serve direct clients and the calls that have a place. `while_behind`, `hurry_home` and `relieves` serve a single region's return over a narrow link, when no call waits. `idle_ping_factor` saves an idle node's packets, which lateness does not. `PATIENCE_WHILE_FULL` and the doubled grants cover the queue that commits keep up on purpose. No deletion of these was tried.
