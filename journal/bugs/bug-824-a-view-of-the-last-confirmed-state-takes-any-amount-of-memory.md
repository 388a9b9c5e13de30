# Bug 824: a view of the last confirmed state takes any amount of memory

**How it showed.** An independent review of the fix of [bug 505](bug-505-a-restarted-node-refuses-a-snapshot-read.md) asked what bounds such a view, and nothing did. A replica that catches up has any number of unconfirmed steps,
and the view held all that they had replaced. Index rows were worked out without a budget, so 500 deleted entities of 2 KB took 84 MiB with one index. A worker kept any number of these views for as long as it had no majority, and nobody counted them.

**The cause.** The views lie over the store's changes, but are not among those that it counts.

**The fix.**

| What | The limit | Beyond it |
|---|---|---|
| The earlier rows of one view | 32 MiB | The read is refused |
| Its index rows | What is left of that | The view has no index, so queries scan |
| The views that a partition keeps | 16 MiB, and one more view | The small ones are dropped. If that makes no room, a read that needs a new view of over 16 KiB is refused |

**The tests** are `a_last_confirmed_state_that_would_take_too_much_memory_is_refused`, `the_last_confirmed_state_has_no_index_that_would_take_too_much_memory` and `the_views_that_the_store_has_made_take_bounded_memory`.

**The cost.** Those refusals are a part of known issue 505, and `known_issue_505_a_last_confirmed_state_can_be_too_large_to_read` shows one. A node without a majority may hold 48 MiB of such views for each partition, and a few times 32 MiB on each thread that is making one.
Since [bug 993](bug-993-the-views-of-confirmed-states-raise-the-sum-of-the-limits.md), the views that it holds lie within the memory of its snapshots.
