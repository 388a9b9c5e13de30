# Bug 500: a cut-off node serves an unconfirmed snapshot

**This bug is open.** It is a remainder of [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md).

**How it shows.** A replica executes a slot wrongly, and loses its majority before it has heard any peer's digest. Its snapshot reads then show the wrong state, until it hears
from one peer. Current reads and commits are refused there, and no transaction can read that state.

**The cause.** Snapshot reads must go on without a majority, and the store has only a group's newest state. That is unconfirmed in every group that was being written
at the moment of the cut.

**What was considered.** To refuse those reads would break that promise at every partition, for just the busiest groups. To keep the last confirmed state beside the newest would
narrow the gap but not close it, since a restart rebuilds only the newest. It was not built.

**The test** is `known_issue_500_a_snapshot_read_without_a_majority_shows_a_wrong_execution`. The simulator's random runs count such reads.
