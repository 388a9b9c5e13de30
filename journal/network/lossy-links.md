# Lossy links: copies instead of waiting

*Sending copies instead of waiting for TCP.*

## The problem

With 1% real loss on every WAN link, under `mail` at 2,000 writes a second, the home commit's p99 was to stay within three
times the floor. It did not, and even the *median* rose by 20 ms. A link is one ordered TCP stream that sends some 400
packets a second, so it loses four of them a second, and each holds up all behind it for a round trip. The protocol does
need that order: a lease is only as good as the gapless stream before it.

## Options

- **A stream for each shard** cuts the packets that share a fate, but leases, pings and connections would all multiply.
  By reasoning only.
- **UDP with error correction** would be the best at this. It needs a second port, and its own keys, fragments and congestion
  control. By reasoning only.
- **Copies**, which we built (now `transport/redundancy.rs`). Both ends count the stream's messages. Every 10 ms, the latest also go
  over the next of the link's three bulk connections, which are authenticated already and mostly idle. The receiver delivers
  each message once and in order, from wherever it came first. A copy can be dropped at any point, since the original will come.

## Trials

Five 4-core virtual machines in five sites, with TLS, and a client machine in each site. 40 s of `mail` at 2,000 writes and
16,000 reads a second. Commits at home with no other write in flight, in ms; two figures are two runs, which alternated.

| With 1% loss | Over the floor, users with one region: p50 | p99 | All users: p99 | Sent by the servers, MB/s | Busy cores |
|---|---|---|---|---|---|
| (No loss and no copies) | 10.6 | 44 | 136 | 50 | 12.3 |
| No copies | 32, 31 | 136, 132 | 243, 243 | 49, 52 | 11.9, 12.0 |
| Each message in one copy | 15 | 55 | 155 | 60 | 12.8 |
| **In two successive copies** | 16, 16 | 48, 40 | 145, 142 | 70, 71 | 12.4, 12.9 |
| In three | 15, 15 | 41, 38 | 142, 140 | 81, 81 | 12.4, 12.6 |
| In two, every 5 ms | 13 | 38 | 138 | 72 | 13.1 |

So the stalled stream was the cause: with copies, the tail is that of a link without loss. One copy is not quite enough,
because a spare connection stalls too. A third, or twice the packets, buys little. Two triple the stream's bytes while they last.

In the first runs of the rows with two figures, our script restarted the servers a second too early, so their p99.9 means nothing.

## When

A stream is copied while the kernel (`TCP_INFO`) shows retransmissions in three of the last 32 fifths of a second. A clean link
pays for that reading and for a counter. A *full* link loses packets too, and copies would make it worse, so none are
sent while the round trip is twice its shortest, behind bulk data, or above 128 KB each. Those three limits are by reasoning.

Behind a `wan_proxy`, as in the demo, the kernel sees no loss: `stream_copies = "always"` is for that.

## What remains

us-central's p99 was 122 and 123 against a limit of 120, and that is not loss. One in forty of its users has a device
in eu-east, which is 120 ms away, and their writes wait for a reader there by design. Its users with one region had 73 and 80.

Packets here are up to 60,000 bytes. At 1,500, a copy is several packets and stalls more often. We did not measure that.
