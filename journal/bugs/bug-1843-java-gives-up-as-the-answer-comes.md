# Bug 1843: Java gives up as the answer comes

**How it showed.** Three groups in two runs of the check, on starved cores, had a commit that applied twice. In both records that were kept, the check's imitation of Java sent it over HTTP to a gateway while writes were stalled, gave up after 7 s,
and sent it again 0.1 s later. In one of them, other stalled commits of the group were answered within 0.1 s of that time-out.

**The cause,** as far as the records show. HTTP names no deadline. A gateway takes Java's default of 20 s, answers before that, and lists a commit as given up if its connection ends first. That works: seven of seven copies
were refused on a quiet machine. But if the answer is made before the gateway has noticed the hang-up, the commit counts as answered. The default time-out and gRPC leave a margin, so they have no such race.

**The first fix** listed every commit of Java over HTTP that had taken 3 s. It covered only time-outs of 5 s or more, and refused a true second commit after a slow answer.

**A second cause** showed after that fix. A commit had waited 6.7 s in the queue of a supervisor's socket, and the next gateway took it for new. Such a queue was meant to count as of any age until it was found empty,
but the runtime says "nothing yet" at its first look at any socket. Mending only that refused every commit that had waited for a restart, however briefly, and two tests failed.
Now the kernel says how old each connection is, so a commit that has waited for 4.5 s is refused and does nothing. The three seconds also count from a call's arrival.
The test is `a_connection_in_a_supervisors_queue_is_as_old_as_it_is`.

A review found that sound. Where a kernel does not give the age, it is taken as zero, which the rule below no longer depends on.

**The rule that closes it.** An answer counts as delivered only once the client has shown that it read it: by its next request, or by closing the connection in order.
Java's HTTP clients block in `read`, so one that gives up has not read the whole answer, and it closes before it resends. Its kernel then resets the connection, at once or when the answer arrives.
Anything but that proof lists the commit (`api/server/delivery.rs`). The three seconds are gone.

A copy can overtake the reset, since it comes on another connection. So before a commit is judged, the kernel is asked about each connection whose last commit had the same mutations.
If one is closed, the commit waits for that verdict (`gateway/calls/unread.rs`). If it is open, its client has not given up, and the commit is a true second one. Over gRPC the deadline plays that part.

| Option | Why not |
|---|---|
| List every commit of Java | No increment could be repeated |
| Refuse an equal commit until the first answer is proven read | A pooled connection proves nothing until it is used again, so two threads could not make the same increment |
| Let the check send no copy after its own time-out over HTTP | It was tried, and taken back, since it only hid the fault |

**What no server can see** is a client that reads the answer in one thread and gives up in another. Java over gRPC does that if it is itself paused from before the answer until its deadline.
And when the gateway ends a connection itself, it waits for a reset for only two seconds after the answer. A client that resets a connection whose answer it did read is told that an equal commit is in doubt.

**The tests** are `javas_equal_commit_applies_if_and_only_if_the_last_answer_was_read` and `javas_copy_cannot_overtake_its_hang_up`. Both fail without the rule.
