# Bug 5402: a node that has just started refuses late

**This bug is open.** It is the rest of [bug 4701](bug-4701-a-dark-node-refuses-late.md).

**Who found it.** An independent recorder of clients' requests.

**How it showed.** A node was restarted in a dark region, and sent ten commits a second. For 5.1 s they waited, for up to 4.1 s each, before they were refused. `729cc945` promises a refusal at once after 850 ms without a majority, and did not keep that either.

**The cause.** A new process gives its peers 5 s to be heard (`FIRST_MESSAGE_WITHIN`). Until then it cannot tell a dark region from links that are still being made.

**What we tried.** With 850 ms in place of those 5 s, calls still waited for the first 1.8 s, and for up to 2.1 s. So that constant is not the only wait, and we did not trace the other.
Without a fault, and with 200 ms added to each round trip, it refused none of 150 commits that were sent just after a restart.

We left it out all the same. It does not keep the promise, and a node whose first links take longer would refuse calls that now succeed, as after one lost packet of a handshake. Python and Node do not send those again.
A gateway, and a balancer that asks `/readyz`, prefer other nodes meanwhile.

**The test** is `known_issue_5402_a_node_that_starts_in_a_dark_region_knows_within_a_second_that_it_is_cut_off`, which is expected to fail.
