# Every path that answers or checks a read

*Which function proves each answer current, confirmed and free of locks.*

## The problem

Bugs [3651](../bugs/bug-3651-a-query-reads-a-copy-that-is-still-locked.md), [3656](../bugs/bug-3656-a-returning-region-answers-from-stale-groups.md), [3500](../bugs/bug-3500-a-query-waits-at-a-node-without-a-majority.md) and [4000](../bugs/bug-4000-a-refused-lookup-leaves-a-stale-snapshot.md) each came from a path with its own copy of an old rule, or with a shortcut past it. So we listed the paths.

## The rules

| An answer is | For one group | For whole shards |
|---|---|---|
| Current | `Host::read` | `Driver::pass_barriers`, and then `Host::read` for each group that lags |
| Confirmed | `Host::confirm` | `Store::is_confirmed`, and `Host::confirm` for each state that is not |
| True of a time for good | `Host::close_to_fence`, and then `Host::read` | `Host::close`, and then `Host::read` for each group that lags |
| Free of locks | `Intent::holds_up`, and then `Worker::await_release` on this node's own copy | The same, for each unfinished group |

## The paths

All are in `worker`, unless another crate is named.

| Path | Current | Confirmed | Free of locks |
|---|---|---|---|
| A lookup, an ancestor query or aggregation, `__deleted__` and `__entity_group__` | `read_own_group` | `read_own_group` | `outwait` |
| The same, from a cached listing | `read_own_group` | `read_own_group` | An unfinished group has no cached listing |
| The same, if it is warm (`warm.rs`) | `Driver::is_current` | `Driver::settled_slot` | An unfinished group is never warm |
| The same, with a `read_time` | `close_for`, then `read_own_group` | `read_own_group`, for the present state. Digests link the past to that | `view_at` |
| A later read of a kept snapshot | Its first read | Its first read. A stop drops the snapshot | Its first read |
| A snapshot read | Not promised. `route/floors.rs` keeps it from going back | `read_own_group` or `read_earlier` | Not promised |
| A provisional read | Not promised. Its commit checks it | The same | The same |
| The check of a group or of its version | It is a read, as in the first row | The same | The same. `Heed` says whether it waits |
| A query or aggregation without an ancestor, and metadata | `make_all_current` | `confirm_in_all` | `intents_for`, then `outlast` |
| The same, with a `read_time` | `close_all`, then `make_all_current` | The same | The same, for intents that may commit by then |
| The check of its guard | `make_all_current`, after `close_all` if it closes a time | `confirm_in_all` | `intents_for`, then `outwait_all` |
| `ScanGroups`, and so exports | `pass_barrier`, or `Driver::close` for a time | `view_on_disk` | `examine`. A group that fails any of the three gets a read of the first row |
| A watch | `find_lagging`, `await_current` | `view_on_disk` or `confirmed_view` | It reports a transaction once the group is unlocked |
| A backup (`node/backup/round.rs`) | `Driver::close`, `pass_barrier`, `confirmed_view` | `confirmed_views` | A locked group holds the round's time back |

A reply from several groups outside a transaction is made of the reads above. `Router::cut_for` decides for lookups and queries alike whether their states share a time, and otherwise has them read again at one.
A later batch is tied to the earlier ones by `Listing::answer` in one group, and by `compare_with` without an ancestor. In a transaction, `api`'s `tie_to_earlier_batches` first tries the earlier state, with a comparison of its own, which has caused [bug 5003](../bugs/bug-5003-a-transactions-query-from-a-cursor-skips-an-entity.md).

[Another entry](a-check-retraces-every-write.md) says what the checks compare.

## What was merged

- Queries, surveys with backups, and watches each had a loop for barriers. They share `Driver::pass_barriers`, and differ only in how long they wait.
- Queries and watches each guessed whether their list of stale groups was whole. `Host::lagging` now gives a whole list or none.
- A query that had settled a transaction looked at no intents. It now ends in `await_release`, as a read of one group does.
- An intent and a committed change were compared in two ways. `bearing_of_write` judges both.
- Each path ended an aborted transaction by itself. `Call::read_within` does that for all.
- A backup had its own test of a confirmation on the disk. It now asks `Store::is_confirmed`.

## What stays apart

`Host::unsettled` lists stale groups as `Host::lagging` does. But it gives the first ones of a range of ids, so that a survey can end its page there, and it knows no footprint.
`view_on_disk` has its own test of a confirmation. It needs the group's votes too, and `Store::is_confirmed` would read those a second time for every group of an export.
