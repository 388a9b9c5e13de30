# Bug 5942: a second correction freezes the stamps

**Found by** [an independent test of the offset](../testing/the-offset-and-four-fixes.md).

**What happened.** A node ran a year ahead, then a day ahead, and then at the true time. All its later commits, also in new groups, got the time of the first correction, and its backup could restore no true time. That would have lasted for the day.

**The cause.** Stamps never go back behind a rise, and a node judged its clock by its stamp. So it could not see the second correction. It had also forgotten its leaps at the first.

**The fix.** Leaps are kept as times, and compared with the clock itself. A rise only shortens a leap to the part that is still unused. The tests are `a_date_can_be_put_right_in_two_steps` and `a_date_that_is_put_right_in_two_steps_leaves_true_times`.
