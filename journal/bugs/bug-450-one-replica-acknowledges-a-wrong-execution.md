# Bug 450: one replica acknowledges a wrong execution

**How it showed.** A replica executed an entry wrongly, for a reason that no checksum sees: a bad processor, a bug that depends on the replica, or a flipped bit in the memory
that the execution works in. It answered its client from that execution alone, and served reads from it, until the digests were compared a second or two later. The repair then
took the majority's copy, so a transaction that only this replica had committed was acknowledged and lost. A transaction could also read the wrong state, and write it to all regions.

**The cause.** Paxos made the replicas agree on entries before anybody was answered, but on outcomes only afterwards.

**The fix.** Each replica tells its peers the digest of every slot as it applies it. No outcome and no read leaves a replica until a majority has the same digest, of which two replicas executed
the slot themselves. [The protocol](../../docs/protocol.md#no-answer-rests-on-one-execution-groupcopyconfirmrs) has the rule and its argument.

| Option | Why not |
|---|---|
| Three independent executions | A replica that installs a state can never execute the slots before it. With three regions left, one such replica would stop the group for good |
| Three copies, whoever executed them | Two replicas that install a wrong state would confirm it |
| One agreeing execution for reads | It seldom comes sooner than two, and it would be a second rule |
| A read waits until the head is confirmed | The head of a hot group never is. A read is evaluated first, and then waits only for what it has seen |
| Confirmations only in memory | The first read of every cold group would take a round trip |
| All reads use the last confirmed state | A current read must wait for the newer slots anyway. Only snapshot reads without a majority do this |

**What the simulator found in the fix.** A damaged replica puts its repair off while the group needs its vote. With only one sound copy those writes could never be confirmed, and their
clients' retries kept the repairs from beginning again. Such repairs are no longer put off.

**The tests** are the scripts in `confirm/`, `a_wrong_execution_is_not_acknowledged` and `a_wrong_execution_is_not_read`. In the simulator a wrong copy now gives wrong outcomes, and
every answer from one fails the run, unless an operator has chosen that copy.

**The cost.** These are the simulator's times, to the nearest 10 ms, with the round trips of [the benchmarks](../../docs/performance.md).

| | Before | After |
|---|---|---|
| A commit at its leader in us-east | 70 ms | 70 ms |
| The same with one of the two European regions dark, while all five are lease regions | 70 ms | 130 ms |
| A commit from us-central to that leader | 70 ms | 100 ms |
| A commit with two regions dark and a third copy damaged | 70 ms | up to 350 ms |
| A commit whose followers hear only their leader | 70 ms | 410 ms |
| A read of a quiet group in its lease region | local | local |
| A read of a state that has just been applied, of any kind and any keys | local | until the state is confirmed |

These are from `quorate bench hot` and `quorate bench mail --writes 200`, with one run of ten seconds each on a busy machine, and the data in memory.

| | Before | After |
|---|---|---|
| A transaction in a group with 80 writers a second, p50 and p99 | 146 and 299 ms | 185 and 317 ms |
| A current read there, p50 and p99 | 40 and 135 ms | 70 and 142 ms |
| Conflicting transactions on one entity that commit, a second | 13.8 | 9.3 |
| Bytes between regions for each write of mail | 7,100 | 10,500 |

Each slot takes twenty more small messages, and one more small record in each replica's log. Answers now wait for peers' applies too, so a group stalls if the applies of three regions do.

Snapshot reads without a majority are [bug 500](bug-500-a-cut-off-node-serves-an-unconfirmed-snapshot.md). What remains is [505](bug-505-a-restarted-node-refuses-a-snapshot-read.md) and [502](bug-502-a-bit-flips-where-one-node-works-alone.md). A state that only one replica has executed is [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md).
