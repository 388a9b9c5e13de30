# Notices, strays and waiting calls

This was an independent test of the last fixes of version 14. It ran on demos of three regions, on a machine that was busy with other work, so it counted answers and took no figures of speed. It found one bug, [7070](../bugs/bug-7070-a-call-waits-for-memory-and-is-then-refused.md), and no lost write or wrong answer.

## The notice before a rise

Four writers kept making new groups, at three nodes and a gateway, while libfaketime moved all clocks.

| What was done | The longest time without a commit | The offset |
|---|---|---|
| All nodes were paused for 6 s | 6.4 s | Stayed |
| The clocks jumped ahead by ten minutes, three hours or nine hours | 0.1 s | Stayed |
| They were put right | 1.6 s | Rose once |
| The same, with one node dead | 11.3 s | Rose once |
| The same, with one node paused, and all three restarted 4 s later | 15.7 s | Rose once |

No notice stuck, and all 1,982 acknowledged writes were there afterwards. Ten commits had a version far below that of an earlier commit in another group. All were in the second or so in which the nodes followed a jump ahead one after another. None came after the clocks had been put right.

## `previous_transaction`

- Go's client ran a transaction again after `ABORTED`, in one group and in two, at a node and at a gateway. Its `BeginTransaction` took 0 to 4 ms, and 0 to 2 ms at `b299f29f`, where a round trip took 32 ms. Six contending writers had 30 successes and a count of 30 in both releases.
- Node's client named a committed and an aborted transaction, and both retries began. Python's client names none, and its retry worked.
- Plain HTTP tried nine fates of the first run in six pairs of addresses. `b299f29f` begins all 54. Now a caller gets `UNKNOWN` if that run has committed, or if it was begun at a gateway and the retry goes to any other address, even after a definite `ABORTED`. The changelog has that step, and the manual of `b299f29f` does not mention the field.
- Ruby's client could not be installed, and was not run.

## A replica that is away

Sixteen clients wrote and read back at a gateway, and at the second node of a region. The first node was killed, started, wiped, started, paused and resumed, and the region's round trips were made 300 ms longer. No call failed. The regions were not saturated, so the new limit on passing calls abroad was only read, as was the gateways' cap on a shared queue.

## Suspicions that reading put down

| Suspicion | Why it does not hold |
|---|---|
| A note of strays keeps `b299f29f` from opening the store | Its start reads the family `meta` only up to 0xff |
| The search for strays deletes a live key | It looks for the row under the group's lock, and whatever puts a row lists its key under that lock, or makes the group pending |
| Old and new nodes make different digests for a group that is given up | One node makes the state, and the others install it |
| A give-up outvotes a good copy | The order needs every region's word that it has no sound copy which can catch up. The rule needs a majority, confirmed in a later slot |
| A node without shards gets no heartbeat from old peers, or takes another watch's news | Both releases answer `Elsewhere` for an unknown feed, and feeds have random numbers |
| A call that waits for memory is never woken | Each release and each tick serves the queue, and a wait ends after 3.5 s. The queue has a limit, and its bytes are charged to the connections |

A machine that is paused with all its clocks, and then stepped ahead, does count as having witnessed a leap. That alone raises nothing. The clocks of a majority must later go back by over two minutes, to within two minutes of where they would be without that leap.

## Not tried

Real bad blocks beside writes and moves, the backup's longer wait, watches after a salvage, and a mixed cluster were read and not run. The tests that these fixes changed are as strict as before. One now expects a refusal for `call/bytes` after the wait instead of at once, and two no longer let an operator help.
