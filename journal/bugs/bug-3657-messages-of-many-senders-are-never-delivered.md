# Bug 3657: messages of many senders are never delivered

**Found by** an independent test of what spans groups.

**How it showed.** After a restart, the messages of 7,000 senders in one partition stayed in their outboxes, in an idle cluster. `quorate_queued_messages` showed only 2,048.

**The cause.** Each round looked at a random window of 2,048 unfinished groups, and the agenda forgot every debt outside it. A debt is due only after 4 s, so it had to be in nine windows in a row. Abandoned locks had the same agenda.

**The fix.** A *pass* goes through the whole list, 2,048 groups of each partition at a time. The agenda forgets only what a whole pass has not found, and the metrics count a whole pass.

**The test.** `the_replicas_deliver_for_more_senders_than_they_look_at_in_one_round`. On `729cc945` it fails at the metric, before it comes to the deliveries. Two earlier forms raced the home's own deliveries, left at most 2,200 senders, and passed on the old code. This one takes the receiver's majority away.

**The cost.** A round does as much as before. Beyond 2,048 unfinished groups in a partition, a pass takes half a second longer for each 2,048, and the metrics are that much older.
