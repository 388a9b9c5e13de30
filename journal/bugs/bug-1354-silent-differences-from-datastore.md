# Bug 1354: silent differences from Datastore

A projected timestamp came back as a timestamp, where Datastore gives microseconds with meaning 18. A Node program that converted it got a day in 1970.
So we read the comments of Datastore's protobufs, and its pages on limits, sizes and value types, against our code. Datastore itself was not run.

| Subject | Found | Now |
|---|---|---|
| A projected timestamp | had the wrong type | is an integer. Sums still skip it |
| Nesting | counted arrays, so a tree of MIME parts ended at 10 levels | counts entities, up to 20 |
| An entity's size | was that of its protobuf, which refused 75,000 unindexed doubles where Datastore takes 131,000 | is the lesser of that and Datastore's count |
| A key's size | included the project and protobuf's framing | likewise |
| Several aggregations; counts over arrays | differ, by a documented rule of ours | stay, and are in the table of differences |
| The order of types, NaN in sums, overflow, empty averages, aliases, the bounds of `IN` and `NOT_IN` | agree | |

Twenty levels that are each an *array* of entities take over 100 nested messages, which protobuf libraries refuse to decode. One such entity would break every query that meets it. So 18 is the most, and the error says so.
Likewise a million booleans are 1 MB to Datastore and 7 MB in protobuf, which no reply holds, so the encoding may have 3 MiB.

## Transaction format 5

Masks and transforms meet these limits inside the log, so the new rules need a new format. **Each transaction's first byte decides its rules.** The design had the head row remember the highest format
that its group has executed. That needs a new head, and would make an entry's meaning depend on what came before it. No rule so far spans two transactions, so we left it out.

Format 4 stores and digests the words of a refusal, and rewording one stops every group that has had it. Format 5 stores a `Refusal`, which is a reason and a key, and gets its words when it is decoded.
A body in no known format keeps the old outcome, words included.

The tests are `a_projected_timestamp_is_an_integer_of_microseconds_that_no_sum_takes`, `each_limit_admits_its_edge_and_refuses_one_more`, `the_format_of_a_transaction_decides_its_limits`,
`a_refusal_is_stored_without_its_words`, and the replay of the released log.
