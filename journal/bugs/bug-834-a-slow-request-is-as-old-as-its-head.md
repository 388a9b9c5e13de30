# Bug 834: a slow request is taken to be as old as its head

**How it showed.** An independent review of the second fix of [bug 660](bug-660-some-answers-come-late-on-a-busy-machine.md) sent the head of a lookup to a node that was paused for five seconds, and its body four seconds after the pause.
The cluster was healthy, but the read got `UNAVAILABLE` a tenth of a second after it was complete. The time that a request takes to arrive is not meant to count.

**The cause.** That fix denies a call its extra second if its head has surely waited for the whole limit. But the client had not finished its request in that time.

**The fix.** A call that has had to wait for its client gets back what was withheld of that second. One whose whole request lay in the socket still gets nothing.

**The test** is `a_read_whose_body_comes_after_a_long_pause_of_its_node_gets_its_second`, which fails without the fix.

**The cost.** A large request that flow control held back during a pause looks the same, and has its extra second again. A call's limit takes 16 more bytes.
