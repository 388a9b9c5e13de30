# Bug 500: a cut-off node serves an unconfirmed snapshot

**How it showed.** A replica executed a slot wrongly, and lost its majority before that was settled. Its snapshot reads then showed the wrong state, until it heard
from a peer. An independent check saw 164 such reads in one run.

**The cause.** The first fix for [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md) made an exception. Snapshot reads must go on without a majority, and the store has only a group's newest state.
That is unconfirmed in every group that was being written at the moment of the cut, so to refuse those reads would fail the busiest groups at every partition.

**The fix.** A worker keeps a view of a group from before each apply, until a later state is confirmed (`worker/earlier.rs`). A node without a majority answers a snapshot read from the newest
view that is confirmed, and refuses it if there is none. The exception is gone from the simulator's judge.

**The tests** are `a_cut_off_node_serves_snapshot_reads_from_what_is_confirmed` and `a_snapshot_read_without_a_majority_shows_no_wrong_execution`.

**The cost** is a view for each apply, which is held for about a second. A snapshot read of a group that was being written waits until its node has noticed the cut.
The refusal is [bug 505](bug-505-a-restarted-node-refuses-a-snapshot-read.md).
