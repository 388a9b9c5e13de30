# Bug 660: some answers come late on a busy machine

Most of this bug is fixed. A read that its node sees late can still take too long, and that part is open.

**How it showed.** In an independent check of `7fdce1d`, with 2.9 million calls in 30 minutes, 326 reads took over 7 s where 4.5 s are promised. Four calls of `Rollback` took 15 to 20 s.
The machine had 32 cores and a load average of about 100, and the five nodes and their clients shared four of those cores. No write was lost, and no answer was wrong.

**What the record shows.** The late reads came in six bursts. Each was sent within about five seconds of a restart of one or more nodes, and most went to a node that was starting, over new TLS connections.
The starts that we looked at took 0.9 to 2.5 s. After one of them, reads ended 5.5 to 6.5 s after the node had begun to serve, with the message of a limit that ran out a second after their connection was accepted.
So the node needed seconds to get through the handshakes that had piled up. Most other reads succeeded, or had the router's own message, so no limit but the router's had applied to them.

**The causes.** A read's time began when it reached the router. These waits came on top:

- The wait for the node's start. [Bug 490](bug-490-a-read-at-a-starting-node-outlasts-its-limit.md) counted it only for calls that were read within a second of the connection's being accepted, and a slow handshake takes longer.
- The handshake itself, and the wait in the socket of a node that is paused or busy.
- Up to two seconds for the list of tokens, which is [bug 611](bug-611-a-read-that-waits-for-the-list-of-tokens-outlasts-its-limit.md), and up to ten for admission.

With those waits counted, a run of 200 s with many restarts still had 14 reads of over 7 s. They had waited to be accepted. Clients open a connection for each call until one is greeted,
so a start of two seconds leaves hundreds. We measured about 1 ms for each handshake, and the class `new_connection` gets 30% of a worker's time.
A worker thus greeted about 300 connections a second, while more kept coming, although it had little else to do.

**The rollbacks** were sent just after all five machines had been rebooted, and were answered about a second after the last of the ten faults that followed. Each answer was true, and came within the 17 s that
[bug 403](bug-403-rollback-fails-under-an-overload-that-lasts.md) gives a `Rollback`. We have kept that figure, because a shorter one would turn such answers into `UNKNOWN`.
But those 17 s also began only after the same waits. So a `Rollback` could outlast the 20 s after which Java's client may run its transaction again.

**The fix.** The one `TimeLimit` of a read or a `Rollback` counts from the call's arrival. That includes its wait in the socket. For the calls that come within a second of a connection's handshake,
it also includes the time from the connection's first bytes to the end of that handshake.

And the connections that have waited for a node's start need no quota during its first 4.5 s (`HeadStart`). They are admitted like busy clients' connections, until they have made a good call or taken 4 ms without one.
After that change, a run of 120 s with 84 such faults and 180,000 calls, at a load average of up to 77, had no read of over 5.8 s at a node that was not itself under a fault.

**The read of 7.15 s.** The check of 30 minutes, repeated at `eea67d5`, had no late `Rollback`, and one read of over 7 s in place of 326. It was sent 0.1 s after all five nodes had been killed and started again.
Its node began to serve 2.2 s later, and gave its first answers after 3.8 s. The read got its right answer 0.1 s after a cut between its node's region and another had healed, so it seems to have been waiting for that region,
with a limit that was at least 2.5 s too late. The record names no connections, so it cannot show which of three ways moved the limit: the two that follow, or the wait at the client that is described under what remains.

- **The wait for a body was excused, even if the body was there.** A body can be read in a later round of its connection than its head, and the wait for that round was taken for the client's slowness.
  A run of 100 s with restarts on three busy cores had 57 such waits of over 0.5 s, and the longest took 1.9 s. With a pause between head and body, a read took 7.5 s.
- **A read that had used up its time unseen got one more second,** because the node knew only an upper bound on its wait.

**The second fix.** A node that reads a socket late asks the kernel when that connection last received data. All that it has read is at least that old, which is a fact and no guess (`Arrivals::surely_waited`).
That time is never excused, and the extra second never takes a call beyond the limit that this age gives.
An independent review moved the reading of the clock behind that question, because a pause between the two would have counted twice. No test can place a pause there.

**Two more causes** were found at `cd3fcfb`, and are fixed: bugs [965](bug-965-connections-starve-on-a-worker-with-long-turns.md) and [966](bug-966-a-commit-waits-for-a-round-at-each-beat.md).

**What remains** cannot be mended by a node, short of refusing reads that may be fresh, or closing connections unanswered.

- Connections may arrive faster than a starved node can greet them. They then wait ever longer for their rounds, in which their calls' limits run too. [Closing the oldest](../network/closing-late-newcomers.md) did not help.
- A node that does not run cannot answer. If it is paused or starved past a read's limit, the read ends late.
- The kernel dates only a connection's newest bytes. If other bytes have followed an unread call, the call looks the same as one that came with them, and keeps its extra second. So does a call that has waited at its client for the node's greeting.
- A call can wait at its client for one connection's handshake, and then be sent over another that has become free or was greeted earlier, as Go's HTTP client does. Nothing in a request says when it was made, so the node sees a new call.
  Only a deadline at the client covers that wait.

**What was tried.** A new connection's call runs in that connection's rounds, which wait among the handshakes of others. We let those rounds go without the quota once a whole call had arrived.
In runs of 70 s without a majority, 4.9% of the reads that reached their limit took over 4.8 s before the change, and 4.0% after it, which is less than the rounds of one run differed. So we kept the quota as it was.

**The tests** are `a_read_counts_its_wait_in_the_socket_and_for_its_connections_greeting` and `a_rollback_ends_before_javas_client_stops_waiting`. Each pauses its node for three seconds.
`only_newcomers_that_waited_for_the_start_are_spared_the_quota_and_not_for_long` checks the rule for the start, but not its effect.
Without the second fix, `a_read_that_has_used_most_of_its_time_unseen_gets_no_more` and `a_read_counts_the_time_for_which_its_body_lay_unread_but_not_the_time_until_it_came` fail.
`a_fresh_read_at_a_node_that_was_paused_for_long_gets_its_second` guards against a guess.
`known_issue_660_an_unseen_read_that_later_bytes_have_followed_gets_no_more_time` is expected to fail, and shows the extra second that remains.
So is `known_issue_660_a_connection_waits_only_so_long_for_its_round`, which shows the wait of connections that arrive too fast.

**The cost.** A call that has waited for its node has less time left, and so may fail where it would have succeeded late. A read that has surely waited for 4.5 s is refused unless it can be answered at once.
A flood of handshakes can take most of a node's time for its first 4.5 s. A connection that is behind makes one more system call for each read of its socket.

**Since [fair queues](../speed/fair-queues-in-place-of-shares.md),** new connections have no quota, and get all the time that a worker has to spare. The second of those tests passes, as `new_connections_get_all_the_time_that_a_worker_has_to_spare`. The rest stays, for the reasons above.
