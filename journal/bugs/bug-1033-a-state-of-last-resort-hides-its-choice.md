# Bug 1033: a state of last resort hides its choice

It gave no wrong answer, other than the copy that the operator has chosen.

**How it showed.** An independent review of the fix of [bug 813](bug-813-a-replica-that-has-missed-an-order-loses-its-copy.md) played 18,000 shaken scripts with damage, crashes and rebuilds around an order.
In one, the chosen state replaced the only right copy, and that was not kept aside.

**The cause.** A recovery took the chosen state as a last resort, from a replica that was to be repaired. Such a replica gives no testimony, which is what carries the name. The missing name was read as that of no choice.
Rechecks then confirmed the state, since they leave out the slots that the choice had confirmed.

**The fix.** A state that comes without testimony gets a name that matches no other, until a confirmation [settles it](bug-1031-a-doubt-about-a-choice-never-ends.md).

**The test** is `a_copy_is_kept_aside_for_a_chosen_state_that_was_taken_as_a_last_resort`, which replays that shaken script and fails without the fix. A change to the protocol can change its run,
and no plain script has been found that shows the case. It has not been run with real processes.

**The cost.** If such a state comes to be served, a replica that has been away meanwhile keeps its copy of that group aside once, even if there has been no choice.
