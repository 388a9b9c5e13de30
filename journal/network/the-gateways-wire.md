# The wire between a gateway and a node

*Frames of our own reach the worker that owns a group, which gRPC cannot.*

**The problem.** A gateway passes on every call of its application, and may cost 30 µs for each. The node must get cheaper too. HTTP/2 alone takes a node 14 µs a call
at 10,000 calls a second, and 25 at 2,800. A gRPC connection lands on any worker of any node, so nearly every call then takes a hop to the worker that owns its group.
And gRPC's deadlines are relative, which is why `arrivals.rs` must guess how long a request has lain in its socket.

**The options.** Only the last was built, so the others' costs are reasoning.

| | Why not |
|---|---|
| gRPC, with headers for what the gateway adds | HTTP/2 three times for each call, and no way to choose the worker |
| One gRPC stream that carries batches | It passes HTTP proxies. But it keeps h2's flow control and its copies, and its worker is fixed before the first message |
| The nodes' own calls, on the peer port | They carry packaged transactions and group ids, which a client could forge |
| **Frames of our own on the client port** | A gateway must reach each node directly |

**The choice.** `api/src/wire.rs` has the messages. The frames are those between nodes, with their checksums, and what one turn of an event loop has queued leaves in one write.
Requests and replies travel as the client's and storage's own bytes.

- **Six bytes in the clear come first,** and name a partition. So the socket moves to that partition's worker before TLS begins, and no TLS state ever changes threads.
  ALPN or an HTTP upgrade would have told the node only after the handshake.
- **A worker gets a link of its own only once eight calls in a second have missed it.** With a link to every worker, a thousand gateways would use up a node's 8,192 connections, for one call a packet.
- **Large requests have another link.** A node leaves an upload unread until admission allows it, and with no flow control that would hold up all behind it.
- **Deadlines are times of the node's boot clock.** The gateway translates them by its *last* reading. `PeerClock` keeps the reading that says most, which after a standstill of the node's clock says too much.
- **Pings give the readings,** every 40 ms on a busy link and every 300 ms otherwise. A reading in every reply would add nothing, since a stamp needs one that is half a second old.
- **The token is sent once, and judged for each call.** The connection takes its turns and is charged like any client's.

**Client addresses are not in the map,** and they may change at any start. Putting them there, or in gossip, would have changed a stored format or cost every node a table of all others.
So a gateway asks a node that it has, which asks the node itself, at most once a second. The welcome names the cluster and the node, so a wrong address does no harm.

**Stamps (bug 1400).** The process test stops all clocks of a node for four seconds, writes elsewhere, and reads through a gateway that can reach no other node. Without stamps all three reads were stale, and with them none.
One stamp for a call was not enough: a lookup over several nodes' groups would have taken a barrier at all but the first. So a call has a stamp for each node of the region that it will touch.

**The commit list** is written with `pwrite`, and not mapped. That is two system calls a commit, 0.7% of the gateway's profile, and a file that somebody cuts short is an error instead of a `SIGBUS`.
The first version knew a copy by its inode, and so missed an old copy that was written over the original. The header now has the time of its own write, which the file's time of change must match.

**What was left open.** No test pinned the wire's types, and a gateway could not tell two epochs of one cluster apart. [A later entry](which-cluster-a-gateway-serves.md) closes both.
