# Bug 6890: a version of zero skips a mutation

**Found by** [an independent test](../testing/numbers-and-chains.md). No release has it.

**How it showed.** Fifteen clients in five regions, with provisional reads, each read a counter in a transaction. Each wrote it back with the version that it had been shown as the base version, and added a child.
Of 374 commits that succeeded, 182 had skipped the counter and written the child, so the counter ended at 192. With the update time it was 174 of 363. At `b299f29f` such a mutation was never skipped, since the commit checked the version too.

**The cause.** [A chain](../transactions/a-turn-goes-to-a-whole-region.md) shows an entity with zero for its version and its times, and the log checks only its value. A base version of zero means that the entity must be missing.
The changelog told programs to use no base version from such a read, but one that did so lost half of its transaction.

**The fix.** The value is not enough if a mutation of that entity expects zero, so the transaction is aborted, and runs again. The log cannot let such a mutation pass instead, since the program may really mean "only if it is missing".
Such a program gains little from chains, because only a read with a version can commit.

**What stays.** A program that copies the version into a property stores that zero. The guarantees say when it is shown.

**The test** is `a_version_that_was_shown_as_zero_skips_no_mutation`.
