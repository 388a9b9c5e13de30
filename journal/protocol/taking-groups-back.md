# Taking groups back

*After an outage, a region's transactions took detours until each group had been asked for, or longer.*

## The problem, and how we knew

With a region dark or slow, the others' home transactions should stay within 20 ms of their new floor at p99. On a fresh cluster they now did: the worst region had 15 with us-east or us-central dark, and 13 and 15 with us-east or eu-west slow.
But `quorate bench dark` gives each region a turn, and one that had been dark 5 s before had 145 and 131. Those are single runs at 2,000 writes a second, on a quiet machine of 32 cores.

A region took a group back at its next request, and only from a leader that was no lease region. That left two gaps.

- One first request in nine is a write. It goes by way of the stand-in, or needs a takeover if the stand-in is the next to fail.
- Gateways take a dark region's reads to the stand-in, which [becomes a lease region on the first](lease-regions-on-the-first-read.md). It then kept the lead for 24 requests or 12 writes, which is minutes for most users.

## The options

| Option | Outcome |
|---|---|
| A stand-in's reads earn no lease | Every read of a dark region's users would take a barrier for the whole outage. Not built |
| Take each group back as it catches up | Millions of campaigns at the worst moment, and before the region has its lease. Rejected earlier |
| **Remember the loss, and take back a bounded number later** | Chosen |

A replica is *ousted* if it loses the lead while it has no lease, or hears of that while it catches up. It then takes the group back even from a lease region. The stand-in is present for that, so it is not ousted in turn.
Each partition also remembers 4,096 such groups, and takes back 200 a second once it is level, has room and holds its lease. That covers an outage of about a minute under `mail`. After a longer one, the rest come back as before.

It costs up to 4,096 campaigns for each partition and outage, some for groups that nobody will use. Six scripts need a stand-in that goes on leading, and so run with `ousted_groups=0`.

## Measured

`quorate bench dark --writes 250` on four cores of a busy machine, one run each: us-east's p99 over its floor while us-central was dark, 10 s after its own fault, was 90 ms without this and 26 with it. With no fault those runs had 15 and 21.

A gateway keeps a region's users abroad for 4 to 8 s after the region is back. A fault that comes sooner than that still finds them there.

At `d9c92fb3`, one run each on a quiet machine of 32 cores, with 2,000 writes a second, `--users 120000 --seconds 3`:

| The worst other region's p99 over its floor, while this one is | us-east | us-central | us-west | eu-west | eu-east |
|---|---|---|---|---|---|
| dark, with `--rest 10` | 15 | 13 | 13 | 13 | 14 |
| 500 ms slower, with `--rest 7` | 13 | **31** | **33** | **93** | **67** |

## What is left

**A region that has been slow misses the target afterwards.** Its excess is mostly just what a wait for the farthest region adds: 85 ms in us-west, or 60 while eu-east is slow itself. So we believe that distant regions have become lease regions of its groups.
A gateway copies a slow node's reads abroad, and such a copy counts as a first read. In a small run with us-east slow for 3 s, each of the three distant regions took about 150 barriers, where we expect 60. We have not traced a group.
Such a lease region is dropped only after 24 requests or some writes. Either copies should earn no lease, or a replica that takes a group back should drop the other lease regions.
The second is [a patch](taking-groups-back-drops-stand-ins.patch), which works in the simulator and has not been timed. It also drops real second devices, and costs each group a slot, so we prefer the first.
Both have [since been tried](visitors-earn-no-lease.md).
