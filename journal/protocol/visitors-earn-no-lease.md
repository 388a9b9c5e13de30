# Visitors earn no lease

*Why the median write stayed at 100 ms after reboots, and what a read that was sent abroad should count for.*

## The problem

After an overload or a rolling reboot, write p50 stayed near 100 ms instead of returning to 75. We counted, at each leader, the writes of its own region that waited over 10 ms longer for a lease region than for a majority.
Without a fault those *held* writes are 2 to 4%, because of second devices. In a rolling reboot of one-core nodes at 3,000 writes a second, they rose to 25%, and were still there when the run ended.

The gateways sent 11 to 35% of their calls abroad throughout, because a home that has been busy gets its share back slowly. Those reads made each stand-in a lease region, and under load distant regions stand in too.
In 70 s the lease regions changed 56,000 times, beside 51,000 takeovers and 210,000 writes. Each change takes a slot.

## The options

A *visitor* is a read whose client is in another region. [The patch](visitors-earn-no-lease-trials.patch), for `1a5813f6`, has the counter and all options, under these letters in `K_ON`.

| | Option |
|---|---|
| `b` | A home that takes a group back [drops the other lease regions](taking-groups-back.md#what-is-left) |
| `v` | A visitor needs three reads instead of one |
| `u` | A visitor counts as a read for update, so only 24 in a row move the group |
| **`udh`** | **The same, but only while a lease region is healthy** |
| `s` | While the cores are short, a partition changes lease regions or leaders 50 times a second instead of 2,000 |

First, four clusters ran side by side on six very busy cores, once for each load: `quorate bench comeback --fault slow,reboots --reboot-every 10`. Only their counts mean anything.

| | Writes a second | Changes of lease regions | Reads with a barrier | Held writes at the end, % |
|---|---|---|---|---|
| Before | 250 | 4,846 | 18,120 | 16 to 22 |
| `b` | 250 | 8,448 | 26,755 | 18 to 21 |
| `v` | 250 | 2,832 | 23,257 | 9 to 16 |
| `u` | 250 | 846 | 28,210 | 2 to 5 |
| Before | 150 | 2,574 | 8,857 | 5 to 7 |
| `u` | 150 | 608 | 12,131 | 3 to 4 |
| `udh` | 150 | 887 | 10,154 | 1 to 3 |
| `udh` and `v` | 150 | 976 | 10,694 | 3 to 5 |

We chose `udh`. It has most of the gain of `u`, which would make the users of a dark or sick region take barriers for nearly all of a long outage.

## On a quiet machine

Three clusters ran side by side on 32 cores, with one core for each node, and changed places in each of three rounds. The host was busy in the first, and the same work took a tenth more CPU in the third.
The commands are those for [overload](../speed/a-backlog-gets-what-is-left.md#at-twice-saturation) and for [reboots](when-the-cores-are-short.md#at-70-of-saturation).

| | Before | `udh` | `udh` and `s` |
|---|---|---|---|
| Writes done a second in the overload | 2,179, 3,380, 1,812 | 2,226, 3,574, 2,719 | |
| Write p99 from 5 s afterwards, ms | 507, 570, 6,357 | 478, 402, 478 | |
| Operations failed in a power cut | 104,214, 87,365, 79,921 | 92,564, 58,105, 54,472 | |
| Around a slow region | 4, 0, 3 | 0, 0, 0 | |
| Writes failed in a rolling reboot | 41,967, 2, 26,871 | 36,280, 0, 26,302 | 27,973, 0, 21,600 |
| Reads failed then | 7, 0, 106 | **2,452**, 0, 18 | **2,701**, 0, 155 |
| Read p99 then, ms | 4,891, 744, 4,751 | 5,587, 1,282, 4,530 | 7,725, 676, 4,768 |
| Write p50 in the next 8 s, ms | 968, 110, 876 | 1,061, 107, 472 | 812, 88, 265 |

So it gains in an overload and after a power cut, in every round. **It did not bring the median back after reboots,** which was its purpose, and reads were worse there in two rounds. That is its price: more of them take a barrier.
The eight seconds begin 12 s after the last reboot, when by the first trace calls are still abroad and leaders still returning. We did not measure later.

## What is left

- **`s` was not kept,** although it spared a fifth of the failed writes. A region that is dark for long can keep its stand-ins saturated, and `s` would then delay the leases that relieve them. That was not measured.
- **The miss after a slow region is not shown to be mended.** A slow home is unhealthy, so its visitors still earn leases. In the last 12 s of `--fault slow --seconds 3 --rest 16 --writes 250`, 4.8, 3.5 and 6.0% of the writes were held before,
  3.7, 2.8 and 3.8% with `udh`, and 2.5, 3.7 and 3.0% with `u`. A narrower rule has not been tried: only a stand-in within the home's nearest majority earns a lease, since no write waits longer for that one.
