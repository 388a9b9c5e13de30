# Bug 486: health checks queue up on a busy node

**How it showed.** The test `health_checks_on_connections_that_get_no_time_do_not_block_readiness` had a thin margin on a loaded machine. It names a limit of 15 s, but its probe gives up after 5 s.
With 200 connections sending health checks, and 40 busy processes on the node's four cores, the slowest `/readyz` of two runs took 4.8 and 1.9 s.

**What caused it.** Callers take turns at finding out whether the node is ready, and an answer is kept for 20 ms. On a busy node finding out takes longer than that, so each answer had expired before the next
caller's turn. Every caller in the queue then asked all workers again.

**How it was fixed.** An answer's age is reckoned from when the caller came, so all who wait together share one. The slowest of two such runs then took 1.7 and 1.8 s. The process test is unchanged.
With 80 busy processes the first two probes still took 12 and 7 s, and the later ones under 0.7 s. The likely reason is that the 200 connections still counted as new at first, as the probe's does.

**Which test shows it.** `callers_that_wait_together_share_an_answer_however_long_it_takes`.

**What the fix cost.** Nothing. As before, no answer is from more than 20 ms before its caller came.
