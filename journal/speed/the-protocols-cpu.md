# The protocol's CPU

*Half the instructions for a vote and a read, and fewer pings when idle.*

2027-01-01

## The problem

A profile of whole nodes charged the protocol about 104 µs for a write, over its five replicas, and 3 µs for a read. A node is also about to have a host for each of up to
sixteen partitions, so an idle host must cost little.

We had no way to measure the protocol alone. `cargo run --release -p quorate-protocol --example cost` now drives five hosts with 100,000 users and a disk that does
nothing. The machine was shared and busy, and one binary took from 41 to 82 µs for a write. So we counted instructions with `valgrind --tool=cachegrind`, less those of a run with no phase.
The counts include the example's own driver.

| | Before | After |
|---|---|---|
| Instructions for a write, over five replicas | 129,000 | 71,000 |
| Instructions for a read | 3,300 | 1,400 |
| Messages a second from an idle host | 160 | 80 |
| Messages and bytes for a write, without its body | 21; 1,212 | the same |

## What we changed

A write is about 35 inputs to groups, and 25 of them are votes. Only five of those release the slot.

- A vote that cannot release anything is counted, and nothing else is looked at. One that comes after its slot has been applied does not wake the group.
- Two of three reads under a lease are answered from the cached state, without waking the group. The third reports to the leader as before.
- A group that comes to rest leaves its memory for the next one. Slots are in a queue and not in a tree, whose first node took half a kilobyte.
- A vote's grants are kept as they came. They are turned into times only when a lease region is missing.
- Shards and links are found by index. The next ping and the round trips are kept, where every call had searched all links, of which a large cluster has dozens.
- A commit that waits for votes was polled every 20 ms. Now that happens only while some link is unhealthy, or the group waits for a timer.
- A host that has had nothing to do for a second pings half as often, and pings at once when it is used again.

All scripts give the output that they gave, except that two answers of the same instant swapped places, because ids now hash differently.

## What we did not do

| Idea | Why not |
|---|---|
| Poll a waiting commit only once it has been slow for 100 ms, as a prototype did | It delays a failover and the end of a wait-out. Asking what the group waits for costs no more. |
| Send digests to two peers and not four. They are about 40% of the protocol's bytes | A wrong replica whose two neighbours lag would go unnoticed. The entries are several times larger anyway. |
| Ping four times less often when idle | A near peer would be called unhealthy after a pause of 120 ms, where it now takes over 200. |
| Hold a pong for the next ping, to halve the packets | It shortens every lease, and hides the round trip. |

By `perf`, what is left is flat, and its largest part is the cache miss on a group's state. So time fell by less than instructions did. In three alternating pairs of runs, a write
took 53, 46 and 27 µs before, and 35, 26 and 21 after. A read took 0.77, 1.00 and 0.69 µs before, and 0.84, 0.72 and 0.42 after.
