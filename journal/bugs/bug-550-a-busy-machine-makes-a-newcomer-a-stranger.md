# Bug 550: a busy machine makes an honest newcomer a stranger

**How it showed.** On a busy machine, `health_checks_on_connections_that_get_no_time_do_not_block_readiness` got no answer to `/readyz` within 5 s, and its neighbour
`heavy_requests_on_connections_that_get_no_time_…` none to a lookup within 15 s. Each failed once.

**What caused it.** A connection may take 4 ms before its first good call, and that was measured by the wall clock. We logged every round of the first test beside 30 busy processes on three cores.
A probe's first round usually took 50 µs, and once 84 ms, because the worker lost its core. Such a connection then waits among the attackers, whose class has 5% of the time, and the 84 ms are taken from the quota of all newcomers too.
The two failures themselves were not logged, so it is an inference that this was their cause.

**How it was fixed.** The three slow classes count the worker's processor time.

**Which test shows it.** `a_newcomer_pays_for_its_work_and_not_for_the_time_that_its_worker_was_off_the_core`. The two process tests are unchanged.

**What the fix cost.** Two readings of the thread's clock for each round in a slow class. Good clients' connections do not pay that.
On a starved machine the slow classes now get a larger part of what the worker has, within their limit for each turn.

A newcomer that arrives together with 200 attackers still waits behind their first rounds, since nothing tells them apart yet. That takes 0.3 s with three cores to spare, and longer in proportion with less.
