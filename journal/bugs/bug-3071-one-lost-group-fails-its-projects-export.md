# Bug 3071: one lost group fails its project's export

**Who found it.** [An operator's review](../testing/an-operators-review.md).

**How it showed.** One bad block lost one group under `serve`, and the export of its project failed. In the test, none of twenty sound groups is written.

**The cause.** An export must not silently omit a group, and has no way to pass over one and name it.

**The fix.** A read of a group whose copies are all damaged now fails at once, and says so. The export passes over a stopped or lost group, writes all others, and tries it again for ten seconds. If that fails, it names the group and exits with an error. A file keeps the name `FILE.partial`, and the export succeeds once an operator [gives the group up](../membership/giving-a-lost-group-up.md).

**The second fix.** A group that some region has an older, sound copy of seems only unavailable, and the export ended there. It now passes over every group that cannot be read, for whatever reason, and comes back to it.
A node could call such a group lost, but would then say the same of one whose sound copy is a slot behind.

The scan for the export's time also passed over a stopped group, and forgot it. If that group came back, it was read at a time that need not cover its last write, and the export succeeded. That was found by reading.
The scan now waits ten seconds for it, and an export whose time has left a group out fails, and names it.

**The tests.** `an_export_names_a_lost_group_and_ends_once_that_is_given_up` and `an_export_does_not_take_the_older_copy_of_a_lost_group`.
The second showed the bug in only 2 of 16 runs, probably because the older copy was mostly lost in its node's crash. It now makes that copy durable first, and requires all sound groups again.

**The cost.** An export waits 10 s for a group that it cannot read, and no longer 30 s. A group that comes back can be at the end of the file.
