# Bug 811: a state whose entries cannot be read replaces right copies

**How it showed.** An independent review of the fix of [bug 684](bug-684-a-wrong-state-replaces-confirmed-copies.md) gave a real node a wrong state without a log, and garbled the entries in it. Two nodes with right copies caught up from it.
They installed that state, and kept nothing aside. No answer was wrong.

**The cause.** A source took it for proof of a confirmation that its state gave no entries. But it also gave none if they could not be read, and the group is marked as damaged only later, or never if the error passes.
The source also read the entries and the state at two moments, so a repair between them could put a less confirmed state in its place.

**The fix.** `Disk::unconfirmed_entries` says whether it has held an entry back. The source then withholds its state, and sends the digest of its log, against which the peer can check its own votes.
A recovery that has no other source still gets that state as a last resort, and keeps its own copy aside. A source also checks, after it has read a first page, that its copy is still the one that it had examined.

**The tests** are `replicas_that_catch_up_keep_their_copies_beside_a_wrong_state_whose_entries_cannot_be_read` with real processes, `a_state_says_that_it_cannot_read_the_entries_of_its_unconfirmed_slots` among the store's tests,
and the two in `crates/protocol/src/job.rs`. The race with a repair is shown only by one of the latter, since the simulator runs each job in one step.

**The cost.** A replica stays behind while such a source is the only one in reach. No recheck could have confirmed that state, so its group would have waited anyway. A first page for a replica that has a copy costs its source one more read of a digest.
