# Our own HTTP/2

*The `h2` crate took a third of a gateway's CPU, and what replacing it gained.*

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

**Whether it meets the other terms.**

| Check | Result |
|---|---|
| It replaces `h2` | No server uses that crate. Tests use it as a client |
| The fuzz target `http2`, with coverage | No failure in 11 million inputs, in 6 million more once answers could be streamed, or in 100,000 seeds of `any_frames` |
| `h2`'s client, with random windows that grow meanwhile, heads that need `CONTINUATION`, trailers, cancellations and `GOAWAY` | 3,000 seeds of 30 calls |
| `tests/clients/run`, directly and through gateways | Every suite has passed |
| `h2spec -P /livez` | 127 of 145 at first, and 136 now |
| `bench hostile --direct --writes 200`, beside `c64d4c4` | In 13 of 16 attacks, others' reads had a p99 of at most 24 ms, against 13. The other three showed [bug 2140](../bugs/bug-2140-a-flood-makes-its-node-stand-aside.md), which lay elsewhere |

`h2spec` found that we took a `:status` or an empty `:path` in a request, settings out of range, and a late change of HPACK's table. Its remaining nine are by choice.
Five send frames on closed streams, of which we keep nothing, and so drop them. Two concern priorities, which we ignore. A wrong preface is taken for HTTP/1.1, and a stream's window that overflows ends the connection.
A gateway failed a tenth in one run, in which it had answered before the offending frame came.

Under "bodies that never end", which is HTTP/1.1, a node peaked at 502 MiB, and at 283 with `c64d4c4`. That was [bug 2380](../bugs/bug-2380-a-body-that-arrives-takes-twice-its-charge.md).

**What stayed.** Every defence that goes by time or by bytes lies outside the protocol, and is unchanged. A client that abandons thousands of replies, or sends malformed requests, is still retired, although neither keeps memory now.
One test looked for a status in Huffman's code, and now looks for it in plain text.
