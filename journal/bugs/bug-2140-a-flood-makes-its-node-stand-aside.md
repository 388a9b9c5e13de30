# Bug 2140: a flood of valid calls makes its node stand aside

**How it showed.** In `bench hostile --direct --writes 200`, four connections sent valid calls without a pause. The p99 of the other clients' reads at that node was 4.6 s, and 58 of their calls were refused.
At `c64d4c4` it was 28 ms. Their reads also took a round trip for ten seconds after the flood had ended.

**The cause.** A worker counted as overloaded while any call was late, and after a second of that it gave up its leases. A flood's calls wait in a flow of their own, where they are always late, and delay nobody.
Without leases, honest connections had so many reads in progress that they counted as floods too, and joined that flow. We first suspected our own HTTP/2.

**The fix.** Late calls of `Priority::Bulk` are no sign of overload. A gateway's calls never have that priority. In two more runs that p99 was 18 and 21 ms, and nothing was refused.

**The test** is `the_backlog_of_a_flooding_connection_is_no_overload_of_its_worker`.

**The cost.** A slow node whose callers are all direct and busy stands aside only once it has to hold commits back.
