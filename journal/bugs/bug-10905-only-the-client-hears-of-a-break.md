# Bug 10905: a single node applies a commit twice if only the client hears of the break

**Found by** an independent test of the rules for repeated commits and deferred keys.

**How it showed.** A firewall dropped the answer, and reset only the client. libcurl's copy applied.

**The cause.** Over HTTP/1.1, the port asked only whether the first connection had closed, which is enough on loopback.

**The fix.** A commit on a newer connection also waits while an equal one's answer has not been acknowledged, and is in doubt if that lasts.

**The test** is `test_no_copy_applies_if_only_the_client_hears_of_the_break`.

**The cost.** Such a commit can wait for a delayed acknowledgement. A copy that comes before the first commit's answer has been sent is not recognized.
