# A storm of handshakes

*Why a slow node among a thousand never caught up.*

**How we knew.** We started 1,000 nodes, ten on each of 100 machines of 2 cores, with TLS. The machine with one region's
founding witness took 102,000 connections, and needed 100 s to settle. Another machine, which lost 13% of its time to other tenants,
never did: after four minutes it had taken 222,000 connections and had no idle time, 13,000 sockets waited whose callers had closed
them, and eight of its ten nodes did not answer `/readyz`. An earlier run on machines of 8 cores had formed in 8 s, and hid this.

**The cause.** [Attempts overlap](links.md#coming-back-from-the-dark), five a second, so that a healed path is noticed at once. A node
that is slow to greet therefore gets 20 attempts from each caller before the first gives up. It served them oldest first, with a signature for each,
long after the caller had left. So being behind made more work than it could do. With one node on a machine the same
awaits any node of a large region, since 199 others pass requests to it (reasoning only).

**The choice.** Frequent attempts are needed only while TCP cannot connect. Once it has, the path is open, and more attempts cannot help.

- A handshake under way is left alone for a second (now `transport/attempts.rs`).
- A connection that its caller has already closed is dropped before any work is done for it.
- A founder whose witness was slow to fail stays away for up to three times as long, at random.

On the same machines, all 1,000 nodes were then ready 7 s after the last had started. We did not try the three apart. That start was
also more nearly simultaneous than the first, so the founding figures are not like for like.

**That was not all.** At 2,000 writes a second the cluster then failed nearly every operation, for as long as the load lasted. A
region's 200 nodes must make 40,000 connections to pass requests on. A profile showed big-number arithmetic above all else: our
certificates had P-384 keys, which is the library's default, and we had assumed P-256. Our reading of the rest is that a first dial which takes over 400 ms sends its
request to other regions, and so asks for still more handshakes.

| Same machines, one run each | P-384 | P-256 |
|---|---|---|
| Home read p99 at 500 writes a second, ms | 138 | 71 |
| Operations that failed at 2,000 | 96% | none |

The first run's preload had been cut short, so its answers could not be judged. This is probably also why write p99 was 577 ms in the
earlier run of 1,000 nodes. The feedback is still there, at a higher load: a region of hundreds of nodes that starts cold, with little CPU to spare,
should be given its clients gradually. Certificates made before this change keep their P-384 authority.

We did not try plain exponential backoff: it would slow the return from the dark, which is the common case.
