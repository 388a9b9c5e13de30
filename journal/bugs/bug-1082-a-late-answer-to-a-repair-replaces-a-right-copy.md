# Bug 1082: a late answer to a repair replaces a right copy

**How it showed.** One of 500,000 fresh seeds, 160405115, failed the check that came with [bug 813](bug-813-a-replica-that-has-missed-an-order-loses-its-copy.md). A right copy was replaced by a wrong state, and was not kept aside.
No answer was wrong. But as in [bug 684](bug-684-a-wrong-state-replaces-confirmed-copies.md), the group had one right copy less. The case has not been run with real processes.

**The cause.** A damaged copy asked for a repair, and could be read again before the answer came. A peer sends any state for a repair. For catching up it sends only one that is confirmed as far as the asker has got.
The replica went by what it was doing when the answer came, and so took that state for confirmed.

**The fix.** The answer itself says how far its sender vouches for the state, and for a repair that is no slot at all. The replica then drops such a state, and asks again.

**The tests** are `a_state_for_a_repair_does_not_pass_for_one_that_is_confirmed`, and `a_late_answer_to_a_repair_does_not_replace_a_right_copy`, which replays the seed. That seed fails without the fix.

**The cost.** In that rare case one page is fetched for nothing.

**Two suspicions.** An independent review found no fault in the fix, but found two older ways by reading in which a right copy might be replaced without being kept aside. Neither has been reproduced, and the simulator cannot reach them.
Neither would give a wrong answer.

- A state of several pages is taken as a last resort, and the stop that it causes is lifted before its last page comes. The replica could remember from the first page that it must keep its copy aside.
- A source's own copy is replaced within the job that answers a repair, and the asker's copy becomes readable as well. The check of bug 811 could be made for repairs too.
