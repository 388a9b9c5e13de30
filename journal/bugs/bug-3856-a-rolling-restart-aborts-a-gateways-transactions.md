# Bug 3856: a rolling restart aborts a gateway's transactions

**Who found it.** An independent test of the operator's tools.

**How it showed.** Transactions of one second, without rivals, got `ABORTED` if they began 13 to 15 s after their node had got `SIGTERM`.

**The cause.** A node's notice showed only in `/readyz`, which gateways do not read.

**The fix.** A node that has given notice says in its pongs that it is unwell. Gateways of both releases then begin transactions elsewhere, and still use it if there is no other. A transaction that outlasts the notice is still aborted.

**The test** is `transactions_begin_elsewhere_once_a_node_has_given_notice`.

**The cost.** A stopping node's calls go to another region 15 s sooner.
