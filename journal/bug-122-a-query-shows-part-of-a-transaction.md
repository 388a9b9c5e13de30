# Bug 122: a query shows part of a transaction

2027-01-02

## How it showed

A listing of 1,200 messages, beside a writer that moved two of them, had one message twice and lacked another. No fault was needed.

## The cause

Each batch took a new view of the group. The official clients join the batches without telling their caller.

## The fix

A batch that ends with `NOT_FINISHED` keeps its view among the transactions' snapshots. Its end cursor holds a *continuation*: where the snapshot is, the group's version,
what is left of the limit, and the query's end (`entity/query/cursor.rs`, `api/datastore/batches.rs`). The next batch comes from that snapshot, or else from any replica at which the group still has that version.

The difficulty is that programs get hold of these cursors too, and store them. We weighed these rules for telling a new query from a continuation.

| Rule | Verdict |
|---|---|
| A cursor beyond some age is only a position | Rejected. An iterator may pause for any time, and would then silently show two states |
| Only a request with exactly the remaining limit continues | Tried, and too narrow. ndb does not count the results that its own cache says are deleted |
| A request continues if it has taken some or all of the batch's results off its limit | Chosen. A program that pages sends its full limit again |
| Compare the offset too | Rejected. ndb sends its first offset again when it counts |

A query without a limit cannot be told apart, so it is treated as a continuation: an error is better than a wrong answer.

ndb counts by skipping 10,000 results at a time, and goes on after any batch but one that says `NO_MORE_RESULTS`. So a batch now skips at most 9,999, which leaves it unfinished, and
a batch that has only skipped up to an end cursor returns that cursor as its own.

One case remains that no node can see. If ndb's cache hides *every* result of an unfinished batch of a query with a limit, its next request is that of a program's next page, and reads the present state.

## The test

`the_batches_of_a_query_show_one_state_at_whichever_nodes_they_are_asked_for` and `a_query_that_has_lost_its_snapshot_goes_on_only_while_the_group_is_unchanged`.
`tests/clients` does the same with all four clients, and `check/` has the trial `long-reads`.

## The cost

A long query fails with `ABORTED` if its snapshot is gone and the group has changed, and with `UNAVAILABLE` while the snapshot's node is dark. A stored cursor of an unfinished batch needs a limit to be
used as a position. A later batch that reaches another node takes a hop. An abandoned query holds its snapshot for ten minutes, and compaction frees no row that it may need until then. Unfinished batches are no longer cached.
