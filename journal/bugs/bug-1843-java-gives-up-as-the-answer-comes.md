# Bug 1843: Java gives up as the answer comes

This is open for time-outs of under 5 s.

**How it showed.** Three groups in two runs of the check, on starved cores, had a commit that applied twice. In both records that were kept, the check's imitation of Java sent it over HTTP to a gateway while writes were stalled, gave up after 7 s,
and sent it again 0.1 s later. In one of them, other stalled commits of the group were answered within 0.1 s of that time-out.

**The cause,** as far as the records show. HTTP names no deadline. A gateway takes Java's default of 20 s, answers before that, and lists a commit as given up if its connection ends first. That works: seven of seven copies
were refused on a quiet machine. But if the answer is made before the gateway has noticed the hang-up, the commit counts as answered. The default time-out and gRPC leave a margin, so they have no such race.

**The fix.** A commit of Java over HTTP that has taken 3 s, and may have written, is listed as given up although it was answered. With a pause of the gateway that is too short to notice, that covers time-outs of 5 s or more.
A client that did get the answer is refused the very same commit for two minutes, with an error that says so. That takes a stall of 3 s first.

**A second cause** showed after that fix. A commit had waited 6.7 s in the queue of a supervisor's socket, and the next gateway took it for new. Such a queue was meant to count as of any age until it was found empty,
but the runtime says "nothing yet" at its first look at any socket. Mending only that refused every commit that had waited for a restart, however briefly, and two tests failed.
Now the kernel says how old each connection is, so a commit that has waited for 4.5 s is refused and does nothing. The three seconds also count from a call's arrival.
The test is `a_connection_in_a_supervisors_queue_is_as_old_as_it_is`.

| Option | Why not |
|---|---|
| List every commit of Java | No increment could be repeated |
| List a commit if its connection is reset before the next request | It cannot see a client that has read the answer and then given up. It would narrow what remains |
| Let the check send no copy after its own time-out over HTTP | It was tried, and taken back, since it only hid the fault |

**The tests** are `javas_copy_is_not_applied_after_an_answer_that_may_have_come_too_late`, and `known_issue_1843_javas_copy_is_not_applied_if_it_has_hung_up_on_the_answer` for what remains.
