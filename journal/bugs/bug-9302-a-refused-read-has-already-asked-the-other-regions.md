# Bug 9302: a refused read has already asked the other regions

**Who found it.** An independent test of the system's limits.

**How it showed.** With all regions too far apart for leases, 16 served and 184 refused reads through a gateway took 199 barriers. In the collapse of [bug 9300](bug-9300-a-cluster-under-load-stays-down-after-a-power-cut.md), 6,700 admitted reads a second began 21,800 dear ones.

**The cause.** A gateway's read is first tried as a warm read, before any admission. That try began a whole read in the protocol, and dropped its answer if that came later. So a read without a lease took its barrier, its inquiry or its empty entry whether or not it was admitted, and took them twice if it was.

**The fix.** `Host::try_read` either answers at once or does nothing. It looks at the lease, the doubt, the marks and the slots in flight, and begins the read only if none is in the way. The ordinary read still decides, so no answer depends on that look. The same 200 reads now take 16 barriers.

**Elsewhere.** The warm read's second question, `confirm`, is asked only of a state that is confirmed already. No other call of a client reaches a `Host` before admission.

**The test.** The simulator now tries every current read first, as a node does, so each script and seed fails if a try leaves a read waiting. The script `leases/a_read_that_is_only_tried_asks_no_peer` counts the barriers.

**The cost.** A warm read looks its group up once more.

**What is left.** A read that was admitted, and whose caller has left, stays in the protocol for up to 4 s.
