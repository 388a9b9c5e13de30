# Indexes that carry search and quotas (bugs 1351, 1352, 1353 and 1355)

*Outsized entities, several equalities, and sums that read only an index.*

An independent review built a mail service, and met four faults. Times are single runs of the demo on shared cores, with 20,000 messages.

| Bug | Before | Now |
|---|---|---|
| 1351: a message of 3,500 words ends the index for good | 144 ms a search | 0.6 ms |
| 1352: two words, of which the common one sorts first | 358 ms | 1.3 ms, and 1.4 instead of 0.7 ms if the rare one does |
| 1353: counting or summing 2,560 attachments of 1 MB | refused | answered from the declared index |
| 1355: a byte order mark, or 201 indexes | refused | 1,000 are ready in 1.1 s |

## Outsized entities

An index cannot refuse a write, since other replicas may lack it. Raising the limits to Datastore's 20,000 rows admits every long message, but two arrays can still multiply beyond any limit.
Such an entity now gets one row in a range of its own, which queries of that index also scan. Doing only that, without raising the limits, would let anybody slow every search by sending long messages. So we did both.

## The profile

Looking into that range would cost every listing a second seek. So an index's state in the head has a *profile*, whose bits are only ever set: that it has outsized entities, and for each column,
that some entity has had no value, or several. The last two tell when an index has exactly one row for each result. `(folder, time)` can then count a folder, and `(size)` the whole kind.
One entity without a time ends that until the index is built again, and the group then asks for an index of its own. Rows for absent values would avoid this, but would make sparse indexes as dear as full ones.

## Excerpts

A sum could be decoded from the keys of an index, but those do not tell an integer from a timestamp, and hold an array's repeated value once. It would also serve only one property, and only by rewriting the query.
Instead the row of a large entity holds an *excerpt*: an entity with only its key and its short indexed values. The matcher, sums and projections read it unchanged. Its copies take at most a quarter of the entity's size in each index.

## Intersections

Each further equality gets a range of any index that ends in the query's order, and the ranges jump to each other's positions. A jump reads 16 rows, because the store opens an iterator for each.

## A thousand indexes

Every group's head listed the whole catalog, and every write rewrites the head, so 1,000 indexes would have added tens of kilobytes to each write. A group now gets a kind's indexes with its first entity of that kind.

Our first version began to *build* them in that apply, if the kind had entities and the catalog had only just changed. By reading, the check of an apply's index rows would then have missed the rows of entities that the same apply
had written earlier, and failed it for ever. Such an index now enters as dropped, and upkeep builds it.

## Stored indexes

Those of store format 11 stay in use, with a profile that assumes the worst. One that was given up is built again at the group's next write, and one without excerpts when a heavy scan asks for it.
The replay of the released log can therefore no longer compare each step's head and index rows where a group has indexes. It compares their outcomes, digests and final replicated rows, and checks the indexes against the entities.

## The cost for `mail`

Callgrind counted 1,329 million instructions in the entity crate's `mail` example, and 1,349 million with the changes above. A listing hashed every result for a next batch that it seldom has.
Putting that off brought the count to 1,206 million. A head grows by five bytes for each index.
