# Bug 660: some answers come late on a busy machine

**How it showed.** In an independent check of `7fdce1d`, with 2.9 million calls in 30 minutes, 326 reads took over 7 s where 4.5 s are promised. Four calls of `Rollback` took 15 to 20 s.
The machine had 32 cores and a load average of about 100, and the five nodes and their clients shared four of those cores. No write was lost, and no answer was wrong.

**What the record shows.** The late reads came in six bursts. Each was sent within about five seconds of a restart of one or more nodes, and most went to a node that was starting, over new TLS connections.
The starts that we looked at took 0.9 to 2.5 s. After one of them, reads ended 5.5 to 6.5 s after the node had begun to serve, with the message of a limit that ran out a second after their connection was accepted.
So a starved node needed seconds to get through the handshakes that had piled up. Most other reads succeeded, or had the router's own message, so no limit but the router's had applied to them.

**The causes.** A read's time began when it reached the router. These waits came on top:

- The wait for the node's start. [Bug 490](bug-490-a-read-at-a-starting-node-outlasts-its-limit.md) counted it only for calls that were read within a second of the connection's being accepted, and a slow handshake takes longer.
- The handshake itself, and the wait in the socket of a node that is paused or busy.
- Up to two seconds for the list of tokens, which is [bug 611](bug-611-a-read-that-waits-for-the-list-of-tokens-outlasts-its-limit.md), and up to ten for admission.

**The rollbacks** were sent just after all five machines had been rebooted, and were answered about a second after the last of the ten faults that followed. Each answer was true, and came within the 17 s that
[bug 403](bug-403-rollback-fails-under-an-overload-that-lasts.md) gives a `Rollback`. We have kept that figure, because a shorter one would turn such answers into `UNKNOWN`.
But those 17 s also began only after the same waits. So a `Rollback` could outlast the 20 s after which Java's client may run its transaction again.

**The fix.** The one `TimeLimit` of a read or a `Rollback` counts from the call's arrival. That includes its wait in the socket. For the calls that come within a second of a connection's handshake,
it also includes the time from the connection's first bytes to the end of that handshake.

A node cannot answer a call that it has not read. If it is paused or starved for over 3.5 s, a read gets one more second from the moment that it is read, because the node knows only an upper bound on the wait.

**The tests** are `a_read_counts_its_wait_in_the_socket_and_for_its_connections_greeting` and `a_rollback_ends_before_javas_client_stops_waiting`. Each pauses its node for three seconds.

**The cost.** A call that has waited for its node has less time left, and so may fail where it would have succeeded late.
