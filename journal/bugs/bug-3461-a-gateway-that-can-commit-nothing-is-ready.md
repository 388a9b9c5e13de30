# Bug 3461: a gateway that can commit nothing is ready

**Who found it.** An independent test of the gateway.

**How it showed.** A running gateway's list was cut short. Every commit failed, but `/readyz` succeeded, and nothing was logged.

**The cause.** Readiness asked only the cluster, and the list's error was dropped.

**The fix.** The list keeps the error of its last write, which is tried every second. It is logged when it begins, and fails `/readyz` and gRPC's health check while it lasts.

**The test** is `a_gateway_whose_list_takes_no_records_is_not_ready`.

**The cost.** None.
