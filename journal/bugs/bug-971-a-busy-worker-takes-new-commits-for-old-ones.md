# Bug 971: a busy worker takes new commits for old ones

**How it showed.** In `quorate-check --length 30m --rate 1000 --secure --seed 13176828` at `cd3fcfb`, a commit was refused while no fault was active, because its node "was paused or busy". That breaks G19.
The refusal came 188 ms after the commit was sent. The node's log shows a worker with turns of 149 ms on full cores. Two clusters that share four cores show the same refusal within a minute.

**The cause.** A commit must not apply long after its deadline, and a deadline is relative. So a node takes off it the longest time for which the commit may have lain in its socket, and refuses the commit if nothing is left.
The checker's usual deadline is 1.5 s. That longest time counted from the worker's third last beat. Beats come every 100 ms on an idle worker, but each is late by a turn or two on a busy one.
In runs that logged these figures, the third last beat was up to 1.1 s old, although the worker had been reading its connections meanwhile. The record of the first run does not show how much of its 1.5 s came from this, and how much from
[bug 972](bug-972-a-starved-node-refuses-ordinary-commits.md).

**The fix.** When an HTTP/2 connection of a late worker finds nothing to read, it asks the kernel whether the socket is really empty. If so, no request of a later round is older than that moment.
The answer is not used while older bytes wait in the buffers of TLS or HTTP, or while a full socket may have held up its sender. The test for a full socket still goes by the beats, so it is as strict as before.

**The tests.** `a_request_is_no_older_than_the_last_time_that_its_socket_was_empty` fails without the fix.
`a_round_that_found_nothing_leaves_unseen_buffered_and_held_up_requests_old` guards the three cases in which a request must stay old.

**The cost.** A worker whose beats are late makes one more system call in each round of a connection.
