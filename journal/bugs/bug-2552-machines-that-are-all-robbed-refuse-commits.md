# Bug 2552: machines that are all robbed refuse commits

**Open.**

**How it showed.** With [all five nodes stopped for 60% of the time](../network/waits-and-not-busy-time.md#when-every-machine-is-robbed), in slices of 20 ms, one run of five failed 1,079 operations in `commit/turn`.

**The cause.** A ping waits for the stops at both its ends. That alone can exceed the 30 ms at which saturated workers shrink their window of commits, and fewer commits do not shorten it.

**Why it is open.** Two more runs, at 1,200 and 1,600 writes a second, failed nothing (write p99 at worst 1,075 and 2,261 ms), so a remedy could not be judged. A higher target would lengthen every read under overload.

**The test** is `known_issue_2552_machines_that_are_all_stopped_in_fits_hold_no_commits_back`.

**Since commits [wait by their deadlines](../speed/one-queue-that-admits-by-deadline.md),** a window that is too small for a few seconds fails nothing. The window still cannot tell a wait for a core from a queue of commits. That needs a pong that says where its ping has waited.
