# Bug 132: a region never gets through its own redials

**How it showed.** Behind a gateway that opens 100 connections a second, a region that had been dark for ten seconds never came back.

**The cause.** Each partition and each worker dialed each silent peer five times a second. Those attempts queued in the gateway for longer than their time-out, so none succeeded and the rate never fell.

**The fix.** A node keeps one `Path` for each peer (`transport/attempts.rs`). While attempts fail or wait, all its callers together make one probe every 200 ms, or every 400 ms once an attempt has timed out. When a probe gets through, each caller makes one attempt, and does not repeat it while it waits.

**The test.** `any_number_of_callers_probe_a_silent_peer_as_one_and_all_connect_once_it_answers`.

**The cost.** After an outage, connections can come back up to about 0.6 s later than before, since they wait for a probe.
