# Bug 4101: a failed renewal silences the warnings of expiry

**How it showed.** An independent test of the operator's tools gave a node a renewed certificate without its key. The node rightly kept the old one, which had a day left. But `status` stopped warning, and the metric said fifty years.

**The cause.** Both read the files, and not what had been loaded.

**The fix.** The expiry is noted whenever a certificate is loaded, for peers and for clients. The status and the log also say if the files are unusable, since the node could not restart.

**The test** is `a_failed_renewal_does_not_end_the_warning_of_expiry`.

**The cost.** After a good renewal the warning stays for up to a minute, until clients are shown the new certificate.
