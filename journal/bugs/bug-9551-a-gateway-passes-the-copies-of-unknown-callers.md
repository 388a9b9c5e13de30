# Bug 9551: a gateway passes the copies of libcurl and httplib2

**Found by** an independent test of suspected bugs.

**How it showed.** A program's connection to its gateway broke during a commit, and the library's copy took a second number.

**The cause.** A gateway followed the answers of only four libraries.

**The fix.** It follows those of every caller that has not been tested. See [Any request may come twice](../transactions/any-request-may-come-twice.md).

**The test** is `a_copy_after_a_broken_connection_does_not_apply_even_if_it_overtakes_the_news`.

**The cost.** After a lost answer, an unknown caller's equal commit is in doubt for two minutes. Over HTTP/2, the answer to its plain commit waits for a ping on loopback.
