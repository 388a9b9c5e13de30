# Bug 511: orderly reboots beside a dark region left the tokens unconfirmed

**How it showed.** One region was dark, and two nodes were rebooted in order. All four had their replicas in good standing, and refused every token until the region was back. It took
a second stop in the first two seconds after the first node's start.

**The cause.** A list of tokens needs three reliable lists to confirm it, just as a replica needs three peers. The first node's replicas recovered at once, so the second node left no farewell. But
the list was first compared only after the start had waited two seconds for the dark region, and then the second node was gone.

**The fix.** The list is compared from the moment that the replicas start, and a list in doubt is tried again every 300 ms, without waiting for a dark region. A stopping node answers for a second
longer.

**The test.** `a_second_reboot_before_the_first_node_is_ready_leaves_the_tokens_confirmed`.

**The cost.** A few more questions while a list is in doubt.
