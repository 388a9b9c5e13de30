# Bug 4734: a heartbeat vouches for stale versions after a standstill

**Found by** an independent test of the core, at `91b13ed6`.

**How it showed.** A direct watch's node was paused with its clocks for over 30 s. Its next heartbeat lacked a write from that time. The watch ended 0.2 s later.

**The cause.** A watch measures its lag by the node's own clock. This is a remainder of [bug 1400](bug-1400-a-stopped-clock.md).

**The fix.** A heartbeat that has fallen due waits until another region has answered a ping that was sent after that. The answer shows any earlier pause, so the watch then measures its lag rightly, and ends. A node that hears nobody sends no heartbeat. Changes are not held up.

| Option | Verdict |
|---|---|
| A barrier in each watched shard | It hurries pings and needs a majority, although one peer's clock shows a pause |
| Wait for the next round of the watch's feeds | It takes up to a second more, and a watch whose feeds are at other nodes has no rounds at its own |
| **Wait for an ordinary pong** | It sends nothing and moves no lease. The heartbeats that a worker has due at one moment share one wait |

**The test** is `no_heartbeat_lacks_an_old_write_after_a_node_was_paused_with_its_clocks`, which failed without the fix.

**The cost.** A heartbeat falls due after 3.5 s instead of 4, so that it still leaves within 4 s. An idle watch therefore sends a seventh more of them.

## Gateways, and nodes without shards

A node without shards has no peers, and so sent its heartbeats unheard. It now waits for the answer to a call to another region, which shows a pause as a pong does (`a_node_without_shards_that_was_paused_with_its_clocks_sends_no_heartbeat_unheard`).

A gateway fills a silence with heartbeats for as long as the last message vouches for them, and measured that only by its own clock. It now also measures it by the cluster's running time, which every pong has. So the first pong after a pause ends them (`a_gateway_that_hears_that_it_was_paused_with_its_clocks_adds_no_heartbeat`).

**What remains.** A gateway that wakes and hears no node still sends those heartbeats, for at most 20 s (`known_issue_4734_no_heartbeat_lacks_an_old_write_after_a_gateway_was_paused_with_its_clocks`). We built the node's rule for it, by which each needs a recent pong ([the patch](bug-4734-no-heartbeat-without-a-pong.patch)), and took it out again.
That gateway sees just what one sees whose nodes have fallen silent, and there the heartbeats are promised: the patch withholds the very one that `a_gateways_watch_has_heartbeats_while_its_node_is_silent` demands (bug 3504). A short outage of the network is far commoner than a pause with all clocks.

A pause that begins after a ping was sent can still delay a heartbeat, as a network can. The heartbeat was true when it was made, which is what the promise says.
