# Bug 4882: a burst of reads makes a gateway refuse small commits

**Who found it.** An independent test of the fix of bug 2700. No release had it.

**How it showed.** A node could send its gateway 100 Mbit/s. Every 8 s, a client looked up 40 entities of 900 kB. In two runs, 18 and 11 of 500 small commits beside those got `UNAVAILABLE`.

**The cause.** A link counted as full once its pong was 1.5 s behind other answers. That was meant for a queue of requests, which expire on their way. But a queue of answers delays the pong too, although a commit then reaches its node at once.

**The fix.** A link is not full if it has brought 256 KiB more than it has been given since that ping (`cluster/peer.rs`). All 500 commits then succeed.
Counting the bytes of unanswered requests lost, by reasoning: they pile up behind a queue of answers as well.

**The test** is `a_call_is_sent_although_large_answers_hold_up_the_pong`.

**The cost.** A lasting overload of large answers is not shed by this rule, as it was not at `729cc945`. A link that brings under 1.4 Mbit/s still counts as full after 1.5 s.
