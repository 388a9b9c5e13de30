# Bug 6150: each call of a large cluster has its own packets

**Who found it.** An independent profile of `b299f29f`.

**How it showed.** At the peak, over two fifths of the machines' time went on packets. A gateway with 24 links, of 300 calls a second each, took 1.41 TCP segments for a call.

**The cause.** A gateway had a link to each worker of each node, and gathered calls for only 1 ms.

**The fix** is that [calls and votes share packets](../speed/calls-and-votes-share-packets.md).

**The test** is `calls_share_packets_at_the_peak_and_wait_for_no_beat_where_that_gains_little`.
