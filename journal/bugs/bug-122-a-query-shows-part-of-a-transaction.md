# Bug 122: a query shows part of a transaction

2027-01-02

## How it showed

A listing of 1,200 messages, beside a writer that moved two of them, had one message twice and lacked another. No fault was needed.

## The cause

Each batch took a new view of the group. The official clients join the batches without telling their caller.

## The fix

A batch that ends with `NOT_FINISHED` keeps its view among the transactions' snapshots. Its end cursor holds a *continuation*: where the snapshot is, the group's version,
what is left of the limit, and the query's end (`entity/query/cursor.rs`, `api/datastore/batches.rs`). The next batch comes from that snapshot, or else from any replica at which the results so far are still the same.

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

An independent review found that this served stored cursors worse than it had to. Python's `next_page_token` gave a new query that lacked a message which had just been appended, and once the snapshot was gone,
any write to the group meant `ABORTED`. So did the loss of the snapshot's node. Now the cursor also holds the query's start and a hash of its results so far (`Past`). A replica with another version reads that range again.
If the hash is the same, all the batches are true of its state, and the query goes on there. A current query without a limit tries that first, after each of its first four batches.
And a full batch now looks for one more result before it says `NOT_FINISHED`, so that the cursor which a Go program has after the last result is a plain one, unless a long scan has paused.

Two further cases have files of their own: [414](bug-414-ndb-hides-a-whole-batch.md), which is fixed, and [415](bug-415-a-stored-cursor-is-taken-for-a-continuation.md), of which a part is open.

## The test

`the_batches_of_a_query_show_one_state_at_whichever_nodes_they_are_asked_for` and `a_query_that_has_lost_its_snapshot_goes_on_only_while_its_results_are_unchanged`.
`a_stored_cursor_reads_the_present_state_if_the_results_before_it_are_unchanged`, `a_full_batch_that_has_the_last_result_is_finished` and `a_query_goes_on_in_a_later_state_exactly_if_that_has_the_same_results_so_far` are the review's.
`tests/clients` does the same with all four clients, and `check/` has the trial `long-reads`.

## The cost

A long query fails with `ABORTED` if its snapshot is gone and its results so far have changed, or with `UNAVAILABLE` if the snapshot's node is only dark. Every result is hashed, and in a busy group a query
without a limit reads up to ten batches' worth again. A stored cursor of an unfinished batch needs a limit to be
used as a position. A later batch that reaches another node takes a hop. An abandoned query holds its snapshot for ten minutes, and compaction frees no row that it may need until then. Unfinished batches are no longer cached.
