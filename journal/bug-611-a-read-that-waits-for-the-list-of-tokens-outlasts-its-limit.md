# Bug 611: a read that waits for the list of tokens outlasts its limit

This bug is open. It loses no data and gives no wrong answer.

**How it showed.** In a secure run of an independent check, all five machines were rebooted. Three reads that were sent to a node as it started got `UNAVAILABLE` after 7.1 s, and dozens more after over 6 s.
C14 allows 4.5 s.

**The cause.** A read first waits up to two seconds for a majority to confirm the node's list of tokens (`Pass::confirm`). The router's 4.5 s begin only after that.
So if the list is confirmed late, and the group still cannot be read, the two waits add up. In the test, reads took 4.5 s while the list was confirmed, and 2.0 s if it stayed unconfirmed.
Those that were waiting when it was confirmed took 4.5 s from that moment, and up to 6.46 s in all. The node need not be starting.

The limit that [bug 490](bug-490-a-read-at-a-starting-node-outlasts-its-limit.md) put on reads at a starting node missed those three because of [bug 640](bug-640-a-long-queue-of-connections-looks-new.md), which is fixed.

**The fix to try.** None has been tried. Give every read one deadline when its head arrives, less what its connection has waited for the start, and end the token checks and the routing by it.
It must still end in `UNAVAILABLE`, and not count the time that a large request takes to arrive.

**The test.** `known_issue_611_a_read_that_waits_for_the_list_of_tokens_ends_in_its_time` is expected to fail.
