# Bug 2221: a gateway misreports a deadline

**How it showed.** The independent check failed in calm spells once it had transactions over several groups. It excuses a failure only if that names the deadline, within 10 ms of it.

**The causes.** A commit with a deadline of 97 ms was told that its home "does not answer", although that was well, and in another region. And a read that waited for locks was told 24 ms early
that its 1.5 s had passed, since a node's deadline allows for clocks that run 5% apart. Before there were locks, no read in a calm spell took that long.

**The fix.** A gateway that still has a copy under way at the client's deadline names the deadline. It holds a node's `DEADLINE_EXCEEDED` back until 5 ms before the client's. The check is unchanged, and is the test.

**Once more.** A commit with a deadline of 27 ms was told, at that deadline, that no node had answered. Reading found two ways, and the record cannot tell them apart. A later step can find the time over before it has sent
anything, and its error replaced that of the step before, which now stands. And a pause can end a write's life over 1 ms early, so the margin is now those 5 ms.
`a_step_that_had_no_time_does_not_hide_the_failure_before_it` and `a_copy_that_is_given_up_just_before_the_deadline_names_the_deadline` force one each, and fail without the fix.
