# Bug 810: replicas that catch up confirm a bit that has flipped at their source

**How it showed.** An independent review of the fix of [bug 684](bug-684-a-wrong-state-replaces-confirmed-copies.md) prepared the stores of five real nodes. Two had applied an increment, and stayed away.
A third had executed it after a bit had flipped in its memory, so that it did nothing. The last two caught up from the third. A current read then gave the count without that increment.

**The cause.** A state carries its unconfirmed entries as they were executed, and a recheck therefore gives no opinion on one that fails its checksum ([bug 670](bug-670-a-commit-that-replaces-very-much-cannot-be-rechecked.md)).
But the fix of 684 sent those same entries to peers. They executed the flipped bit too, which made three executions that agree. A log has always had the same fault, where its replica had not voted for the entry.

**The fix.** A replica sends a transaction that fails its checksum only if it has voted for the very same bytes in that slot. That holds for its log and for its state.
Otherwise it answers as if the log had been trimmed there, and [bug 811](bug-811-a-state-whose-entries-cannot-be-read-replaces-right-copies.md) says when it may then send its state.

**The tests** are `replicas_that_catch_up_do_not_confirm_a_bit_that_has_flipped_at_their_source` and `replicas_that_catch_up_do_not_confirm_a_bit_that_their_source_has_logged`, with real processes. Both read the wrong count without the fix.

**The cost.** Each transaction that is sent to a replica that catches up is hashed once more. If a bit had flipped before the entry was proposed, only its voters can send it, and only while it is among the last 4,096 such votes of their partition.
Other sources send their state. A bit that flipped at a replica before it saved its vote was still sent, which was [bug 1015](bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md).
Since that fix no replica votes for such an entry, so none sends one.

**An independent review** looked for a stop that this fix or that of bug 811 could cause. The simulator's transactions have no checksums, so it changed the simulated disk for one experiment: one transaction in eight failed its checksum everywhere, and only its voters sent or rechecked it.
Two of 18,000 random runs then ended in a stop. The same two did when every replica sent such entries, as before this fix, so the fix added none. It made replicas install 7% more states in the first 3,000 runs.
