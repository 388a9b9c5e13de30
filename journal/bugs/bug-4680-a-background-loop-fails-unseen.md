# Bug 4680: a background loop fails unseen

**Found by** a review of the loops, after bug 3657 had left messages undelivered in a cluster that called itself healthy.

**How it showed.** By reading. The errors of deliveries, of finishing transactions and of saving addresses were dropped. Those of moves were logged only for debugging. The store's tasks, the scrubber and the reloading of certificates showed only in the log.

**The cause.** No loop had anywhere to report to.

**The fix.** Each of those notes how its round has ended (`storage/chores.rs`). A failure that lasts for 10 s shows in `quorate status`, makes the cluster "Degraded", and counts in `quorate_failing_background_tasks`.
Any region may deliver a message or end a lock, so those two go by what is still left after 8 s, and log their own attempts' errors only for debugging.

The loops that accept clients, and that save the time and the place of the data folder, note their rounds too. [Bug 5110](bug-5110-four-more-loops-drop-their-errors.md) has the rest.

Other loops already had a signal: gossip and links the peers' health, tokens and the clock `/readyz`, the backup `backup status` and its lag, and checkpoints the node's restart.

**The test.** `a_delivery_that_keeps_failing_shows_in_the_status_and_the_metrics`.

**The cost.** A lock for each round of a loop. A node's status has one more field at its end, which version 12 ignores.
