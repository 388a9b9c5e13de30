# Bug 990: a bit flips while a read is evaluated, or a commit is encoded

**How it showed.** This was a part of [bug 502](bug-502-a-bit-flips-where-one-node-works-alone.md). Rows were checked as they were read, and a reply got its checksum when it was finished, up to two seconds later. A wrong answer could then
be cached. A commit was checked before it was encoded and compressed, and got its new checksum afterwards. A flip in between was written to all regions.

**The fix.** A read is evaluated twice on the same view, and the checksums of the two replies and of what they observed must be equal (`read_metered`). If they differ, another replica is asked. A batch can end
because time has passed, so the second evaluation is told where the first one paused (`Meter::again`). To check the reply against the rows instead would not notice a result that is missing, or a wrong count.

A commit is decoded again once it has its checksum, as a replica will decode it. What comes out must have the checksums that its mutations and its reads were given (`Commit::into_checked_txn`). That replaces the earlier check,
and also covers its id, its stamps and its footprint.

**The tests** are `a_row_that_changes_while_a_read_is_evaluated_is_not_served` and `a_commit_that_changes_while_it_is_encoded_is_not_sent`. Every read in the entity crate's tests is also checked to come out the same twice.

**The cost.** The evaluation of a read that is not cached takes twice as long, and holds two replies for a moment. The limits on a read's work count one evaluation, so the same reads are allowed. One that has no time for its second evaluation
goes without it ([bug 1020](bug-1020-a-long-read-runs-out-of-time-in-its-check.md)). More reads last for a second, after which another region is asked as well. A project's share of the workers is charged for both evaluations,
so it pays for half as much scanning. A commit is decompressed, decoded and hashed once more at the client's node.
The effect on a cluster's throughput has not been measured.
