# Bug 3854: a backup never gets through a narrow link

**Who found it.** An independent test of the operator's tools.

**How it showed.** With 40 MB of data and 6 Mbit/s to the S3 server, a node sent 111 MB in 150 s, and nothing was stored.

**The cause.** The library ended every request after 30 s, and a file has up to 32 MiB.

**The fix.** A request gets 30 s, and the time that all requests under way to that URL need at 100 kB/s. That holds for reads too. An operator's `AWS_TIMEOUT` still applies as well.

**The test** is `a_deadline_grows_with_all_that_shares_the_link`.

**The price.** A server that dies during a large upload keeps that thread for some minutes. The probe of bug 3605 still reports it within 13 s.
