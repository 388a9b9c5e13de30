# Bug 4605: each cut executes a busy groups entries since the last checkpoint

**Found by** an independent review of the cuts, before their release.

**How it showed.** Once, beside writes of 100 kB on overloaded cores, current queries were refused.

**The cause.** A second round needs each busy group as it was a moment ago, and began from a checkpoint that may be five minutes old. A read that ran out of time also reported that its history was gone.

**The fix.** Such a read leaves the group's present state for the next to start from (`storage/src/bases.rs`). The first in 30 s still starts from the checkpoint, and may get `UNAVAILABLE`. Running out of time is now retryable.

**The test.** `a_read_of_the_recent_past_starts_from_the_state_that_an_earlier_one_has_left`. The overload itself was not repeated.

**The cost.** Up to 12 MiB a node, beside changed rows, which the store can ask back.
