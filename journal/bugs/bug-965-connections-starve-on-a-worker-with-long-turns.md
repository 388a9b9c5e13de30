# Bug 965: connections starve on a worker whose turns are long

**How it showed.** In an independent check of `cd3fcfb`, one node's reads took up to 11 s for 24 s, and ten commits and a `Rollback` had no answer within 15 s. The node had just been restarted
and made to execute entries wrongly. Its turns took 60 to 270 ms, and it answered most other calls within two seconds.

**Why the node was slow.** The repairs were not the cause. The same symptoms appear with no fault at all, once a node under the same load gets only 15% to 20% of a core.
A profile of such a worker is flat: no function has over 5% of the samples, and `mi_collect` is not among the first forty. On cores that were not short of time, rounds with up to 1,086 wrong copies had no late answer.
The check had reported that this node was mostly not waiting for a core, but it reports only waits of over 70% of the time, and the four other nodes on the same cores passed that mark again and again.
So a lack of processor time is the likely cause of the long turns. Whether a large process that was ending added page faults cannot be told from the record.

**The cause of the starvation.** A call, its time limit and its answer all run in its connection's rounds. A class of connections had a fixed time in each turn, however long the turn was.
It also had one round in progress, so each next round waited behind all else that the worker had to do. A class thus got about one round in a long turn.
On a node with a fraction of a core, we measured six rounds of new connections in a second. That was 0.4% of the time, where the class may have 30%. With 141 connections in the queue, one waited 24 s for a round.
Slow answers make HTTP/1.1 clients open more connections, which lengthens the queue.

Good connections were also timed by the wall clock. A worker that lost its core during a round charged that to the connection and to its class.

**The fix.** When a turn begins, each class of connections starts together as many rounds as make up its share of the other work in the last turn (`Controller::share_turn`).
The shares are a quarter for each class of good connections, and their quotas for the slow classes. All rounds are timed in processor time.

**The effect.** One node had a sixth or a seventh of a core, under the check's load and with no faults, for about 30 s. The runs alternated, and the machine was busy, so they vary much.

| | Reads of over 7 s | Calls with no answer in 15 s |
|---|---|---|
| Before, in six runs | 241, 0, 0, 28, 0, 274 | 36, 0, 33, 27, 0, 300 |
| With this fix alone, in three | 0, 0, 51 | 40, 0, 119 |
| Also with that of [bug 966](bug-966-a-commit-waits-for-a-round-at-each-beat.md), in three | 0, 0, 0 | 0, 0, 4 |

We also repeated the round with wrong copies, on cores that compilers were using too, so that all five nodes were often starved. The load of those differed between the runs. **Late answers became fewer, and did not end.**

| | Seconds with a starved node | Reads of over 7 s | Commits with no answer in 15 s | Calls of `Rollback` of over 15 s |
|---|---|---|---|---|
| Before, on six cores | 253 | 2,759 | 42 | 6 |
| With both fixes, on six cores | 163 | 222 | 0 | 0 |
| With both fixes, on three cores | 123 | 648 | 4 | 21 |

**What was tried.** A new connection that had sent a whole call waited among the good connections, and no longer among the handshakes. That moved the backlog into the good clients' queue,
and two comparisons were both worse for it, so it was dropped.

**What remains** belongs to [known issue 660](bug-660-some-answers-come-late-on-a-busy-machine.md). A connection that waits for a round is never refused. If connections arrive faster than a starved node can greet them, their wait has no bound.

**The tests** are `connections_keep_their_share_of_a_worker_whose_turns_are_long` and `a_client_stays_good_although_its_worker_was_off_the_core_during_its_round`.
`connections_lengthen_neither_a_short_turn_nor_one_that_follows_a_long_halt` guards the votes. No test covers the worker's call of `share_turn`.

**The cost.** Each round of a good connection reads the thread's clock twice, and each turn once, which are system calls. While connections queue, a long turn becomes longer by their shares, so votes wait longer.
In the runs that had no late answers, the median call was about twice as slow as before (0.1 s against 0.05 s). The throughput of a node that has its cores was not measured again.
