# Bug 515: members that moved and came back were taken for a fork

**How it showed.** An independent review of bug 464 found it by reading. A node is cut off while members of the other four regions move to other machines and back. The first of them calls it, and is admitted.
The node then refuses the others as a fork, until it dials the first one. If two have called it at the same moment, each keeps it from dialing the other.

**The cause.** The others tell of the first one's move. The node was connected to that member in the place that it knew, and took this as proof that the member had never left.

**The fix.** A connection contradicts a move only if the connected process does not itself say that it has arrived since.

**The test.** `a_member_that_has_moved_and_come_back_does_not_make_the_next_one_a_fork`.

**The cost.** Nothing.
