# Bug 460: a restart waits for the witnesses of its stop

**How it shows.** A node is stopped in an orderly way while one or two regions are away. Before it is started again those regions return, and two others go dark. The node has
a majority and a fresh disk, but it waits until one of the two is back in good standing, or both are back in any state. Vouching does not end the wait.

**The cause.** It is the price of the fix for bugs 130 and 261. The dark regions hold the node's farewell, and would bear out a snapshot from the moment of the stop. If the
node voted without telling them, that snapshot could later vote without having caught up.

**Why it stays.** The two histories cannot both be served (see bug 130). We kept the fix because this one needs the set of dark regions to change while the node is down,
and the other needs only planned reboots during an outage. No farewell is given while every region is there, or has itself been stopped in order.

**The test.** `known_issue_460_a_restart_needs_no_witness_of_its_stop`.
