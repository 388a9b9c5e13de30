# Bug 10103: the reply to a GQL query can exceed 4 MiB

**Found by** an independent test of the clients. It is open.

**How it showed.** A query whose `IN` named one key 30 times got a reply of 600 bytes over 4 MiB, which gRPC's clients refuse.

**The cause.** A batch leaves room for the parsed query, which the reply repeats. But it measures the query after equal conditions have been merged, and the port appends it as it was written.

**A fix** would give the listing the length of the written query. That changes what nodes send each other, so it needs a new form of the read. The port cannot shorten a batch, since only the node makes the cursor that keeps the batches in one state.

**The test** is `known_issue_10103_the_reply_to_gql_that_repeats_a_value_has_at_most_4_mib`.
