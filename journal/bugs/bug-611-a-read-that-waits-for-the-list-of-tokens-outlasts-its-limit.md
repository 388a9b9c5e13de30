# Bug 611: a read that waits for the list of tokens outlasts its limit

**How it showed.** In a secure run of an independent check, all five machines were rebooted. Three reads that were sent to a node as it started got `UNAVAILABLE` after 7.1 s, and dozens more after over 6 s.
C14 allows 4.5 s.

**The cause.** A read first waits up to two seconds for a majority to confirm the node's list of tokens (`Pass::confirm`). The router's 4.5 s began only after that.
So if the list was confirmed late, and the group still could not be read, the two waits added up. In the test, reads took 4.5 s while the list was confirmed, and 2.0 s if it stayed unconfirmed.
Those that were waiting when it was confirmed took 4.5 s from that moment, and up to 6.46 s in all. The node need not be starting.

The limit that [bug 490](bug-490-a-read-at-a-starting-node-outlasts-its-limit.md) put on reads at a starting node missed those three because of [bug 640](bug-640-a-long-queue-of-connections-looks-new.md), which is fixed.

**The fix.** Every read gets one `TimeLimit` when its head is read, and is stopped with `UNAVAILABLE` a tenth of a second after it, whatever it waits for. That tenth lets the router or admission control give its own account first.
The time that the request takes to arrive does not count. This replaces three narrower limits: on the first reads at a starting node, on reads in a transaction, and on a query's batch after a pause.
[Bug 660](bug-660-some-answers-come-late-on-a-busy-machine.md) is about the waits before the head is read.

A lookup of many groups used to give each group 4.5 s of its own. It now defers the rest once half of its time is over, provided that it has answered a sixteenth of its groups, or 16 of them ([bug 733](bug-733-a-wide-call-that-begins-narrow-stays-narrow.md)).

**The tests** are `a_read_that_waits_for_the_list_of_tokens_ends_in_its_time` and `a_lookup_defers_the_groups_that_it_has_no_time_for`.

**The cost.** Some reads that would have succeeded late now get `UNAVAILABLE`. An overloaded node holds a read for 4.5 s in place of 10 s, so its clients come back sooner.
A read that waits for its project's share is refused after 4.5 s, and so is a lookup that cannot answer so many groups in that time.
