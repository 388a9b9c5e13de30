# Bug 732: calls that wait for a majority take all of a worker's places

**How it showed.** An independent review of the fix for [bug 548](bug-548-the-limits-on-memory-add-up-to-more-than-was-promised.md) cut a region off, and sent its node about 800 current reads a second on one connection.
The node's worker had 32 MiB for calls, as each of eight has. It refused 293 of 698 snapshot reads with `call/bytes`, although those need no majority. No write was lost, and no answer was wrong.

**The cause.** The class `stalled` keeps room for such reads, by allowing a quarter of `max_requests`, which is 2,048. Since that fix, memory lets a project have only about 2,040 calls at each of eight workers.
So the stalled calls could take every place. The queue of the class `commit` had the same fault, since it allowed a third of `max_requests`.

**The fix.** Both limits are now parts of the places that a project really has. And each worker counts its own stalled calls, since it is that worker's places that they take.
The same experiment then had none of 686 snapshot reads refused.

**The test** is `calls_that_wait_for_a_majority_or_for_a_replica_leave_most_places_to_others`.

**The cost.** With eight workers, 512 calls may be stalled at each, in place of 2,048 at the whole node. The calls that wait for the list of tokens or for a confirmed time still have one count for the whole node, which is now 512 too.
At each worker 683 commits may wait, in place of 2,731. We have not measured what that does to throughput under overload. A node with one worker is unchanged.
