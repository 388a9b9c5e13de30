# Bug 1032: a repair parts a confirmation from its choice

It gave no wrong answer, other than the copy that the operator has chosen.

**How it showed.** An independent review of the fix of [bug 813](bug-813-a-replica-that-has-missed-an-order-loses-its-copy.md) wrote a script in which a chosen state still replaced the only right copy, and that was not kept aside.

**The cause.** The chosen copy was damaged, and was repaired from a replica that had the same state and had missed the order. A confirmation outlasts the install of the very state that it speaks of.
But the replica took its source's name, which was that of no choice. So the state was confirmed by a choice, and nobody said so.

**The fix.** If the confirmation outlasts an install, the replica keeps the greater of the two names (`Group::note_arrival`).

**The test** is the script `divergence/a_chosen_copy_that_is_repaired_from_its_like_still_names_the_choice`, which fails without the fix. The case has not been run with real processes.

**The cost.** The name that is kept may match no other, until the next writes [settle it](bug-1031-a-doubt-about-a-choice-never-ends.md).
