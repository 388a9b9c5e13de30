# Twice the reads

*A plain read takes a short way through the port, and its node keeps its answer while the group's digest stays the same.*

**The problem.** At `b299f29f`, four cores for five nodes and five gateways served 120,000 to 140,000 current reads a second, at 14 µs in the node and 13 in the gateway. The roofline is about 12 for both together.
Both profiles were flat. At the gateway, copying had 7%, and about a fifth went to polling a chain of futures that have 4 KB for each waiting call, and are no longer in the processor's cache when the answer comes. Checking the request, which the node does again, had a fifth in the mix.

**A first trial** had a switch for each of two ideas, without the checks that a product needs. These are its runs on those four cores.

| | Most a second | Node + gateway, µs |
|---|---|---|
| `b299f29f` | 120,000 to 140,000 | 14 + 13 |
| Only a short way at the gateway | At least 200,000 | 10.7 + 6.2 |
| Only kept answers at the node | At least 200,000 | 6.4 + 10.1 |
| Both | 240,000 to 300,000 | 6.6 + 7.6 |

So neither alone gives a factor of two. In the mix, 63% of the reads found a kept answer, which saved 2% of all CPU. The short way saved 3 to 5%.

## At the port

**We wanted to make the one general way cheap, and did not.** That way may wait for a token, a body, a decompressor, a parser and a commit's turn. Its future has room for the largest of those, and each of its eight layers keeps a copy of the call. No single layer has over 3% of the profile.
So there is a second way, of about a hundred lines (`port/plain.rs`). It calls the same functions for the token, the charge, the project's bill, the credit, the call's id, shedding, deferred keys and the words of errors. Whatever it cannot settle on the spot goes the general way before anything has been done.

| Question | Answer |
|---|---|
| Who checks the request? | Only the node. `call/plain.rs` recognizes the usual encodings of a current read of one group, and a seeded test compares it with the whole check on 200,000 damaged requests |
| What if it fails? | The error goes to the client. The trial repeated the read on the general way, which doubles the load just when nodes refuse |
| Where is the time limit's timer? | A gateway's search for a node ends at the limit by itself, so it needs none. A node keeps its own |
| Can one client's invalid reads slow the gateway's link down, which a node does for bad calls? | After one invalid call, that connection's next 1,000 reads are checked at the gateway |
| What if the head arrives before the body? | The call takes the general way. A first test with tonic's client never reached the short way, probably for that reason |

## At the node

A worker finds the parsed read and its last answer by the request's bytes (`api/datastore/kept_reads.rs`). It then checks the token, and asks the protocol its two questions, as for any warm read.

| Danger | Why it is none |
|---|---|
| A repair puts another state after the same slot | The digest is compared, and not only the slot as in the trial. That was [not enough](../bugs/bug-6911-a-kept-answer-outlives-a-repair.md), so the store also counts replaced rows |
| An erasure | It is an entry of the log, so the digest changes. What is left in memory goes within two minutes |
| A revoked token | No verdict is kept |
| A changed index | Indexes do not change results. An answer that explains itself, or wishes for an index, is not kept |
| A flipped bit | The body's checksum is checked after each copy, and the read's before each use. Both the request's hash and its bytes must match. An entry that fails is dropped |
| Memory | They take a sixteenth of `cache_mib`, which the store no longer gets |

Keeping them in the store's cache of listings would have needed no digest. But that is found by the parsed read, and so saves no parsing.

## Direct reads

A direct read has no stamp, and so waits for a barrier. It now takes the short way through the node's port. The rest is as before: it waits for a round trip in futures of about 10 KB, its group becomes busy in the protocol, and it finds no kept answer.

**What would win that back is not built.** The read could note the node's clock on arrival, wait for its shard's barrier in a small future, and then be a warm read with that reading as its stamp. Only pings that were sent after its arrival would count, so it would rely on no clock.
But such reads would wait outside admission control, count as reads under a lease, and need their own way to another region when the barrier is slow. That needs the simulator's verdict first.

## Measured

**It is 1.6 to 1.8 times the reads, and misses the factor of two.** `scripts/most_reads.py --first 130000` ran `b299f29f` and `6f82e568` in turn, three times, on a quiet machine of AMD EPYC cores. Both were built with `--release`. Five nodes and five gateways had four cores, and 20,000 users. No answer was wrong.

| | `b299f29f` | `6f82e568` |
|---|---|---|
| Most reads a second, with a p99 under 100 ms | 39,000; 143,000; 130,000 | 230,000 each time |
| Node + gateway there, µs | 64 + 28; 13.5 + 12.8; 14.5 + 13.4 | 7.2 + 9.1; 7.1 + 9.1; 7.1 + 9.1 |
| A direct read at 54,000 a second, on four other cores, µs | 67, 67, 66 | 69, 70, 70 |

- The old code's 39,000 is a run whose p99 was over 100 ms at every higher step, so we compare with the other two. Steps are a tenth apart, and the new code's next one, 253,000, had p99s of 186 to 695 ms.
- **The node's part halved, by kept answers.** Without writes nearly every read finds one, which flatters them.
- **The gateway's part fell only by three tenths, by the short way,** where the trial had reached 7.6 µs. It keeps the call's trace, its limits and its metrics, about twenty readings of the clock, and the general search for a node. We have no profile of it on a quiet machine. At 16 µs, a read is 1.35 times its roofline.
- **Direct reads gained nothing, and cost about 5% more at that rate.** Their node now also looks for the group at its port, and the other changes of version 14 are in that figure too. Neither version kept their p99 under 200 ms there, so their most was not found.

**What failed in measuring.** On a machine whose other cores were compiling, a sudden 50,000 reads a second put both versions into a state in which reads took seconds and cost a node 45 µs. Once a node is behind, it sends half of each round's reads the general way, and their old stamps need barriers. So the script raises its load gradually.
Valgrind crashes at the program's start, so we have no counts of instructions.
