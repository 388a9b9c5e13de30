# Bug 4600: the replies of one read can show part of a transaction

**Found by** the work on closed times.

**How it showed.** A query without an ancestor had several batches. Between two, a transaction wrote one group behind its cursor and one ahead, and the query showed only the second.

**The cause.** Each reply has a time of its own. So has each reply of a lookup that defers keys.

**The fix.** **This bug is open.**

| Option | Why not |
|---|---|
| Read all batches at the first one's time | This was tried from the client, with a job that updates 15,000 groups in pages of 500. Each page must look at all groups that have changed since, so its time rose from 105 to 578 ms, against a steady 120. A large job would never end. A query from a stored cursor would also be stale |
| Abort the query | A scan of a busy project would never end |
| Keep the first batch's states of the groups ahead | It has no bound in memory, and is stale too |
| Carry the time in a lookup's deferred keys | Clients pass on nothing but the keys and their order |

For a current query of Go, Python or the bare API, no fix keeps scans of a busy project working. As in bug 415, the request for the next batch can be a new query. Once a transaction has written on both sides of the cursor, the answer is stale, or shows part of it, or is a refusal. Beside transfers between groups, nearly every batch would be refused.

**The test.** `known_issue_4600_*`, which is expected to fail. It covers the query.

**The cost.** None.
