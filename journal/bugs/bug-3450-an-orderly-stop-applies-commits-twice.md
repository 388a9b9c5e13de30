# Bug 3450: an orderly stop applies commits twice

**Who found it.** An independent test of the gateway.

**How it showed.** A gateway got `SIGTERM` while large answers were on their way. A client that had put 4,000 entities was told `OK`, and 7,500 were stored. ndb doubled a put in 4 of 44 such restarts.

**The cause.** The port closed a connection as soon as the kernel had taken its last answer. The client's next window update drew a reset, which discarded what was unsent. The stop counted as orderly, so the next process expected no copies.

**The fix.** A connection now lasts until its client has shown that it has the answers to its commits, and a gateway that stops lists all that are still unread. [Knowing that an answer was read](../transactions/knowing-that-an-answer-was-read.md) has the rule. After its last answer the port also reads until the client closes, for 3 s at most. Nodes do that too.

**The test** is `after_an_orderly_stop_only_the_commits_whose_answers_were_lost_are_refused`. `tests/clients/python/test_copies.py` does the same with Go, ndb and Java.

**The cost.** A paused client with an unread answer holds a stop up for 13 s. That entry has the cost in speed.
