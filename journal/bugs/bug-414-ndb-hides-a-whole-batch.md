# Bug 414: ndb hides a whole batch, and its query then shows two states

## How it showed

It was found by reading ndb's source, and then seen with the real client. A context had found 1,000 messages missing before somebody else created them. Its query with a limit then showed two states.

## The cause

The ndb client drops the results that its context's cache takes for deleted, and takes only the others off its limit. If it drops *every* result of an unfinished batch, it sends the
same limit again. That is how a program asks for its next page, so the request [read the present state](bug-122-a-query-shows-part-of-a-transaction.md).

## The fix

A program of ndb never gets the cursor of an unfinished batch, so from ndb such a request always continues the query. That client does not name itself in `x-goog-api-client`, though [its credentials send that header](bug-524-ndb-is-not-recognised-with-tls.md). With TLS it names itself in
`user-agent`. Without, that names only Python's gRPC, and ndb is the one official client that sends the routing header with that and nothing more (`api/datastore/library.rs`).

## The test

`a_query_of_ndb_goes_on_in_one_state_although_its_cache_has_hidden_a_whole_batch`, and `test_a_query_of_ndb_shows_one_state_although_its_cache_hides_a_whole_batch` with the real client.

## The cost

A program that uses Python's gRPC directly, and sends Google's routing header, is taken for ndb. If it pages from an unfinished batch with its full limit, it stays in the first page's state.
So does an ndb program that is given such a cursor by another client. A proxy that replaces `user-agent` takes the protection away.
