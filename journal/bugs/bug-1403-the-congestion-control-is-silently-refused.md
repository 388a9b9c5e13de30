# Bug 1403: the congestion control is silently refused

**How it showed.** A node without capabilities, as the unit runs it, had the configured algorithm on none of its sockets, and logged nothing. At 1% loss that is [15 s against 19 ms](../network/links.md).

**The cause.** Without `CAP_NET_ADMIN` Linux loads no module, and allows only the algorithms in `tcp_allowed_congestion_control`. We dropped the error.

**The fix.** The node warns once for each algorithm, with the remedy. It counts connections in `quorate_link_congestion_total` by what was wanted and what the kernel reports. The installation steps load and allow BBR.
We did not give the unit the capability, which would let it change the machine's whole network. Nor does the node refuse to start, since every answer is right with any algorithm.

**The test** is `a_refusal_is_reported_with_the_algorithm_in_use`.
