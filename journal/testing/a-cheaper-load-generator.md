# A load generator with an HTTP/2 client of its own

*Why the load generator has an HTTP/2 client of its own, and what that saves.*

2027-01-01.

## The problem

The customer's peak is 2.25 million operations a second. On a busy machine the load generator had cost 31 to 52 µs for each,
which would have taken 70 to 120 cores, and it could also have been the limit in `bench reads`. A profile gave about half of its time to the `h2` crate and
to the allocation and copying around it. We had [decided to keep `h2`](measuring-what-flatters-a-store.md#the-load-generators-cost), because
a measuring instrument should not rest on a protocol implementation that nobody else has tested.

## Why we changed our minds

A client that makes only unary calls from one thread needs a small part of HTTP/2, and its mistakes are loud. Every answer is
compared with what must have been written, and the server's `h2` ends a connection at any breach of the protocol. The product still uses `h2`.

| Option | |
|---|---|
| Keep `h2`, and tune the rest | Tried before. Reads gained up to a seventh, and `mail` gained nothing |
| **Our own frames, streams and flow control, with a library to decode headers** | Chosen: about 900 lines |
| Our own decoder of headers too | Not built. The library takes about 1% of the generator's time |
| Answers as slices of the read buffer, without a copy | Not built. A transaction's id would keep a whole buffer alive for the length of its commit |

## The result

The two generators took turns against `ccf67b4` on one otherwise idle virtual machine with eight AMD EPYC cores. The generator had one core.

| µs of the generator's CPU for an operation | With `h2` | With our own client |
|---|---|---|
| `bench reads --node-cores 0-5 --threads 2 --in-flight 512` | 5.26, 4.55, 4.59 | 2.63, 2.27, 2.37 |
| `mail --writes 3000 --gather-us 1000 --threads 1` | 16.9, 17.1, 16.9 | 11.9, 11.5, 12.2 |
| `mail --writes 500 --threads 1` | 52, 54, 59 | 46, 48, 49 |

A read in a closed loop costs half as much, and `mail` under load 0.7 times. A lightly loaded thread gains little. It wakes up for nearly every
operation, and we take that to be most of its cost. By extrapolation from the second row, the peak takes 27 cores, before TLS and the network.

We had a wrong idea of the old cost too. The same code that took 12 to 13 µs for a read on a busy machine took under 5 here, and earlier on this very machine
one run of the new code took 6.3. Only runs that alternate within minutes can be compared.

The server's cost for a read did not change measurably: 10.2, 8.2 and 9.2 µs with the old generator, and 9.3, 8.9 and 9.1 with the new.
It could have, because the new client puts `:path` and `authorization` in the server's table of headers, which `h2` does not.

## How it is tested

Nine tests in `crates/bench/src/client/http2/tests.rs` run it against `h2`'s server or against scripted bytes. They cover tiny windows, a limit of one stream, frames that
arrive in pieces, a full or empty table of headers, refusals before the end of a request, resets, cancellation, graceful shutdown, silence and garbage.
A process test sends megabytes to real nodes over TLS. The client also checks one thing more than before: that an answer is exactly one whole gRPC message.
Latency is measured as before, from when an operation was due until its answer has been checked.
