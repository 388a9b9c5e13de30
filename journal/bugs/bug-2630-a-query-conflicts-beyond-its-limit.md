# Bug 2630: a query conflicts with changes beyond its limit

**How it showed.** A transaction asked for the first of 6,000 root entities, while other clients rewrote the last 3,000, about 60 times a second. It was aborted at that read in 10 of 10 tries, read-only ones included.
So no worker could have claimed the oldest task of a queue to which tasks were being added.

**The cause.** Each node's guard tried the whole query on every changed entity. A limit says nothing about one entity by itself, so any entity that passed the filters counted as a result.

**The fix.** The node that merges the parts notes where the answer ended, and sends that *cutoff* with each check. The guards take it as the query's end.

- *Each node could cut at its own last result,* which needs no new message. But a node that has fewer results than the limit has no such place, and with a short queue on many nodes, that is most of them.
- *The batches of a query without a limit* get no cutoff. A read-only transaction repeats its first batch until a check finds the kind unchanged, and then stays on that snapshot. With a cutoff it would lose the snapshot instead.

A count with a limit adds up its groups in any order, so it has no cutoff either.

**The test** is `a_query_with_a_limit_conflicts_only_with_changes_up_to_its_last_result`.
