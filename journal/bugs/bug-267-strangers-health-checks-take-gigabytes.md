# Bug 267: strangers' health checks take gigabytes

**How it showed.** Each connection with eight unfinished health checks took most of a megabyte, without a token or TLS.

**The cause.** A call kept its decoded headers while it waited for its body, and was charged 2 KiB whatever they took.

**The fix.** A gRPC call takes what it needs from its headers and drops them before it waits for anything, also for a majority to judge its token. A connection can still hold one unfinished block of headers, which stays within the 128 KiB that each connection is reckoned to take.

**The test.** `unfinished_health_checks_do_not_keep_their_headers`, which measured 508 KiB for each connection without the fix.

**The cost.** None.
