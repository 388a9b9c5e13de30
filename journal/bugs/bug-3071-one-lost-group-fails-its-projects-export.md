# Bug 3071: one lost group fails its project's export

**Who found it.** [An operator's review](../testing/an-operators-review.md).

**How it showed.** One bad block lost one group under `serve`, and the export of its project failed. In the test, none of twenty sound groups is written.

**The cause.** An export must not silently omit a group, and has no way to pass over one and name it.

**The fix.** A read of a group whose copies are all damaged now fails at once, and says so. The export passes over a stopped or lost group, writes all others, and tries it again for ten seconds. If that fails, it names the group and exits with an error. A file keeps the name `FILE.partial`, and the export succeeds once an operator [gives the group up](../membership/giving-a-lost-group-up.md).

**What is left.** A group that some region has an older, sound copy of, or that every disk has lost, can seem only unavailable. The export then names it and ends there. No steady test shows that. The case of `an_export_does_not_take_the_older_copy_of_a_lost_group` ended so in 2 of 16 runs, and wrote all sound groups in the others. It may depend on the number of cores.

**The tests.** `an_export_names_a_lost_group_and_ends_once_that_is_given_up`.

**The cost.** An export waits 10 s for a stopped group, and no longer 30 s. A group that comes back in that time is at the end of the file.
