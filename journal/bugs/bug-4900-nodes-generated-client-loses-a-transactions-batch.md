# Bug 4900: Node's generated client loses a transaction's batch

**Found by** an independent test of the fix of bug 4735, which had caused it. No release has it.

**How it showed.** Node's `v1.DatastoreClient` read each page of a query in a new transaction, and the group was written between two. It got 3 of 11 entities, and no error.

**The cause.** The node replaced the batch's cursor by appending a second `batch` field. Protobuf merges the two, as our tests' client did, but protobuf.js keeps only the last.

**The fix.** The cursor is replaced where it is.

**The test.** `a_query_that_goes_on_in_a_transaction_gets_its_batch_in_one_field`, which decodes each field by itself.

**The cost.** One more copy of such a reply, which we have not measured.
