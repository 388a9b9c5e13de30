# Bug 4056: a reply to GQL is too large for its client

**Who found it.** An independent test of the clients.

**How it showed.** A query with over 1 KiB of GQL and over 4 MiB of results got a reply that gRPC refused.

**The cause.** The parsed query is added to a batch that has filled the reply already.

**The fix.** Every batch leaves room for its query. A full batch is shorter by that much.

**The test** is `a_full_batch_leaves_room_for_its_query`.

**What remains,** by reasoning: the room is that of the checked query, so GQL that repeats one long condition many times can still exceed it.
