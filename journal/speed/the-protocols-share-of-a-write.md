# The protocol's share of a write

*Fewer packets and bytes, and why its CPU was left nearly as it is.*

In a profile of writes alone, after the store had been redesigned, the protocol with its encoding took 16% of the nodes' CPU, and its links' sockets 7%, with wake-ups besides.
No function of the protocol had more than 1.4%. Alone and warm, five replicas take 35 to 41 µs for a write (`--example cost`, with its driver), against an estimated least of 20.
Inside a node whose caches are shared with everything else, the same code took over 200. So we went for the number of times that a node wakes, and not for instructions.

The runs are those of [the forecasts](../protocol/forecasts.md): three alternating ones for each switch, at 200 writes a second, on four cores of an overloaded machine. CPU varied by 15% between equal runs.

| Change | Without it | With it |
|---|---|---|
| **Unhurried votes.** A follower's vote goes at once only to the leader, the lease regions and the write's origin. The other 9 to 12 of a slot's 20 wait in their link's buffer for its next message | 6,459, 6,534, 6,467 packets and 12,369, 11,451, 10,484 wake-ups a second; 4,282, 3,635, 3,801 µs an operation | 4,521, 4,360, 4,450 packets and 10,538, 9,798, 9,382 wake-ups; 3,854, 3,313, 3,765 µs |
| **A forwarded transaction is named, and not sent back** | 6,762, 6,780, 6,710 WAN bytes for a write | 6,336, 6,181, 6,265 |
| **Peers' digests are looked up in a set of the last three seconds' own,** and only the rest in the store | It was switched together with the row above | No change in CPU that the noise would show |
| **A message is encoded, checked and checksummed once** for all links | Not switched | Sending stayed at about 1.5% of the profile |

Packets include pings and the answers to gateways. Unhurried votes gain nothing once every link has an urgent message in every turn, so they matter most with many partitions and nodes.
A group that stays busy soon has every region among its origins, and so hurries all its votes with no rule for hot groups. A slot without a forecast hurries them too, since it needs its followers' testimony.

A copy is named by its id and by the random serial of its `Forward`. A hash of its bytes would have been simpler, but a client could make a commit and its cancellation collide, and so fork the log.

## What we did not do

| Idea | Why not |
|---|---|
| One object for a warm group, in place of the idle and the busy one | A busy group has 2,088 bytes and an idle one 344, so the cache would take six times the memory. Waking and resting copy 344 bytes each, and took 1% of the profile |
| Share an entry's encoding with the vote log | The body is opaque bytes already. Encoding entries took 0.9% in all, half of it the copy that the log needs anyway |
| Leave out the digests of every second for peers whose forecasts have matched | It would save about 4% of the bytes. But they are what finds a wrong follower that has no clients, and what is sent again after a link breaks |
| Merge the four records of stops, damage, stranding and transfers | The host must know of the first three while a group is not in memory. They now meet in one `may_answer`, in `group/copy/`, which cannot vote or propose |
