# Bug 2664: `status` waits ten minutes without a word

**How it showed.** `quorate status --wait` is the first command of the operations guide that uses the token and the authority. With a wrong token or a missing file it printed nothing until its ten minutes were over.

**The cause.** It waits out every error, because the node may be restarting.

**The fix.** It shows what it waits for, as other long commands show their progress. Its column of good replicas had the heading "GOOD REGIONS", which is mended too.

**The test** is `a_status_that_waits_says_why`.
