# Bug 4100: a group of large entities cannot be deleted or put back

**Who found it.** An independent test of the operator's commands.

**How it showed.** `delete --recursive` of 600 entities of 1 MB was told to split its commit, every time.

**The cause.** A batch ended by the size of its request, while the limit of 512 MiB counts what it replaces.

**The fix.** The writer halves a batch that is refused so. A refused transaction has written nothing. Batches that are always small enough would make every import of one group slower.

**The test** is `a_commit_is_split_for_as_long_as_the_node_asks_for_that`. It uses no node, since that would take over a gigabyte.
