# Bug 3053: a read shows part of a transaction over several groups

**Found by** reading the documents, which admit it.

**How it showed.** Half of the snapshot reads of two busy groups showed part of a transaction.

**The cause.** Each group is read by itself, and a participant is resolved a round trip after the primary.

**The fix.** From version 13, each answer says at which times its state holds. If the answers share no time, the groups are read again at the highest of their versions, which is closed for that. No write can spoil the second round.

**The test.** `every_reply_shows_all_of_a_transaction_or_none_and_repeats_at_its_time`.

**The cost.** After a write in the last 15 s, a lookup of several groups or a query without an ancestor takes one more round trip, to the farthest region. So does a snapshot read, which then needs a majority (4604). [The entry on cuts](../protocol/cuts-at-closed-times.md) has the figures. Bugs 4600 and 4603 remain.
