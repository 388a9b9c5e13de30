# Our own HTTP/2

**The problem.** With its copies and allocations, the `h2` crate took a third of a gateway's CPU. For each call it builds a header map, parses a URI, hashes and encodes the answer's
fields, and queues each frame in a slab. An answer also left only in the connection's next round. Its tables never shrink, which caused bugs 875 to 878, 1011 and 1012.

**The terms** were that our own must gain a tenth of the whole, pass the hostile benchmarks and a fuzzer, and replace the other. [An earlier estimate](../speed/a-warm-read-is-a-plain-function.md) was 5%.

**What it is.** `crates/http2` does no I/O, and serves only calls with one request and one whole answer. A head's fields are shared with HPACK's table. Answers use no table. A thread's connections share one buffer
for reading and one for writing. A connection's calls run in places that are reused last in, first out (`api/server/tasks.rs`), and a round reads, runs and writes.

**Measured** on a quiet machine of 32 cores, in three alternating runs of `bench mail --users 60000 --writes 2000 --warm-up 4 --phases a:5:1,x:2:2,b:6:3`. Nothing else differs.

| | With `h2` | With our own |
|---|---|---|
| 2,000 writes a second: the gateways' µs an operation | 141, 145, 144 | 134, 125, 126 |
| The nodes' | 281, 315, 290 | 278, 272, 271 |
| Read p50, ms | 1.18, 1.34, 1.30 | 0.94, 0.70, 0.72 |
| 6,000 writes a second: the gateways' | 64, 62, 68 | 52, 49, 49 |
| The nodes' | 172, 161, 178 | 160, 155, 156 |
| Both together | 236, 223, 246 | 212, 204, 205 |

So the whole gained 13% at the higher load and 9% at the lower. **Only half of that is in the gateways themselves.** The nodes speak no HTTP/2 in these runs, and we did not find out why they gained.
They share cores and caches with the gateways here, so on machines of their own expect 6%.

**What stayed.** Every defence that goes by time or by bytes lies outside the protocol, and is unchanged. A client that abandons thousands of replies, or sends malformed requests, is still retired, although neither keeps memory now.
One test looked for a status in Huffman's code, and now looks for it in plain text.
