# Bug 1015: a bit that flips in a vote loses a chosen write

**How it showed.** It was the remainder of [bug 810](bug-810-replicas-that-catch-up-confirm-a-flipped-bit.md), and was listed under [known issue 502](bug-502-a-bit-flips-where-one-node-works-alone.md).
A bit flipped in a transaction at one replica, before that saved its vote. It skipped the transaction, and so did the replicas that caught up from it, which could outvote those that had executed it.
An independent review found a second way. If the bit flipped after the vote had been saved, the next leader proposed the changed entry again, and a majority skipped a write that had been chosen.

**The cause.** Only an execution checked a transaction's checksum. Until then a changed copy was saved, counted and passed on like any other, and afterwards nobody could tell whether the other voters had the same bytes.

**The fix.** A transaction that fails its checksum is never saved in a vote, and never sent.

- The vote log decodes each vote from the bytes that it will write, once those have their own checksum. If a transaction fails, the log writes nothing more, so nobody hears of that vote.
- A checkpoint checks its votes after it has copied them, and fails in the same way. A vote that has changed even later makes the store count as damaged when it is opened.
- A node checks each message before it sends it. If a transaction fails, it sends nothing more.
- A node ends a session that brings such a message, and refuses such a commit. So one node's bad memory does not stop the others.

In the first three cases the node restarts itself, as after a failure of its disk, and finds its votes as they were cast. To refuse such votes had been thought to block a slot for good.
But that needs a spoiled vote on a disk, and there is none now. Every chosen entry is therefore sound, so the record of spoiled votes from [bug 670](bug-670-a-commit-that-replaces-very-much-cannot-be-rechecked.md) is gone.

**The tests** are `a_chosen_write_outlives_a_bit_that_flips_in_its_only_vote_in_reach`, which flips the bit in a real node, and `a_vote_for_an_entry_with_a_flipped_bit_is_never_saved` and
`a_bit_that_flips_in_a_saved_vote_does_not_get_into_a_checkpoint` among the store's tests. `a_flipped_bit_is_found_in_each_message_that_carries_entries` tests the check of messages.
No test reaches the refusals of a session and of a commit, or the check when a store is opened.

**The cost.** A bit that flips in a transaction that a node has voted for, or is about to, can restart that node. In one that is only queued it costs just that commit ([bug 1062](bug-1062-a-flipped-bit-in-a-queued-commit-restarts-its-node.md)). A transaction is hashed once more when it is handed to a replica, and each time that it is sent or received.
Each vote is decoded once more, under its partition's lock. We have not measured that. The store no longer has the records `spoiled/`.
