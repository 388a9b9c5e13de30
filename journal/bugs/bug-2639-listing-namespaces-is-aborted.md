# Bug 2639: a loop over more than 1,000 namespaces is aborted

**How it showed.** A program emptied each of 1,500 namespaces as `__namespace__` listed it, and got `ABORTED` after the first 1,000. A new tenant's sign-up would do the same to a nightly job.

**The cause.** A later batch of metadata is given only if all names behind its cursor are unchanged. Each batch also reads every group again.

**The fix.** A batch of metadata fills its reply of 4 MiB, which holds tens of thousands of names. Beyond that the rule stays, since dropping it could show two states of one group.

**The test** is the end of `metadata_lists_the_namespaces_kinds_and_indexed_properties`.
