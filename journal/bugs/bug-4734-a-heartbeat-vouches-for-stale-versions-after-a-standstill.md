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

**What remains.** A pause that begins after the ping was sent can still delay the heartbeat, as a network can. The heartbeat was true when it was made, which is what the promise says.
A gateway that is itself paused with its clocks can still fill a silence with heartbeats by its own clock, until it hears a node. So can a node that holds no shard, and so has no peers. We have found both by reading, and have not reproduced them.
