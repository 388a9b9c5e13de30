# Seals and hidden slots: tried, measured and left out

*Two more ways to shorten a transaction, and why neither was built.*

At `c64d4c4` a transaction at home took two round trips more than its floor allows for: one for its referral, and most of another for testimony. Three changes were tried on that commit.
[Forecasts](forecasts.md) were kept. The other two are here as patches: [seals alone](one-round-trip-seals.patch), and [all three as measured](one-round-trip-all-trials.patch), with a model of seals.

These are two runs each of `mail` at 150 writes a second, with 12,000 users, for 25 s on six shared cores, with the data in memory. Times are in ms.

| | Write p50 | Write p99 | Home transaction over its floor, p50 / p99 | Home read p99 | Slots / messages for a write | µs an operation |
|---|---|---|---|---|---|---|
| `c64d4c4` | 161, 162 | 320, 308 | 103 / 152, 103 / 150 | 19, 15 | 1.9 / 78 | 1,150, 1,160 |
| Seals | 101, 101 | 259, 259 | 13 / 49, 10 / 49 | 10, 14 | 1.0 / 40 | 869, 852 |
| Forecasts | 137, 138 | 257, 257 | 72 / 105, 73 / 106 | 3.2, 7.2 | 1.9 / 40 | 1,063, 1,100 |
| Both | 73, 73 | 225, 228 | 3.0 / 6.7, 3.1 / 7.0 | 2.4, 2.0 | 1.0 / 22 | 844, 852 |
| With hidden slots | 73, 73 | 253, 225 | 3.1 / 11, 2.9 / 6.7 | 1.0, 1.1 | 1.0 / 23 | 830, 825 |

## Seals

A commit goes without a referral. Only when its home is lost does a node search all shards for it, and *seal* them, so that no replica votes for it until its fence refers it.
A model of three replicas held in all 4.1 million states, and the trial passed the check after one fix. It never copied seals in a recovery. An independent review then found eight more traps. These four decided it:

- Agreement comes to rest on one execution. The search's majority and the commit's may share one replica, whose table of outcomes may be wrong. A lagging leader can then fork the log.
- A healthy group depends on another shard. While a fence is stopped, a covered entry can be neither chosen nor dropped.
- A search needs the whole fleet. With two regions dark, one restart among 600 nodes fails every search that finds nothing, and a made-up id costs 1,000 requests.
- A permit in each transaction changes every digest and stored vote.

The gateway gains the same without touching Paxos, because it remembers where it sent each commit. Direct callers keep the referral, and so two round trips. We found nothing simpler for them: a lone vote can be chosen
days later, so the commit must have waited for a referral, or its entry must be voidable, or `Rollback` must fail.

## Hidden slots

The leader delays its acknowledgement as a lease region, and meanwhile answers reads without waiting for its own slot. That gained 1 ms of home read p99, and may have cost some write p99 (a third run had 253 against 243).
It passed 6,000 seeds, but it breaks promise 15. Hiding also skips an old leader's vote in that slot, which the read fence counts as within the read's horizon. This script fails with "missed write":

    cluster readers=all; write a x=1; run 200; isolate a; send a x=2; run 9000
    read_for_update b y; run 1000; join a b; run 150; mute b all; send b y=3
    ask b x; run 5; crash b; reset b all; join all all; run 3000; write a y=4

That can be mended, but hiding also lets a clock that stops for tens of milliseconds give a stale read.
