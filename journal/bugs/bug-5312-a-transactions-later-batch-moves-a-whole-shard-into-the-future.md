# Bug 5312: a transaction's later batch moves a whole shard into the future

**Found by** an independent test of reads at a time. The fix of bug 5001 had caused it, and no release had it.

**How it showed.** One group had a version a month ahead (923), and all clocks were right again. After a transaction's query of two batches there, a lookup at the true time lacked 88 of 400 entities that another project had just written.

**The cause.** A later batch is compared with the earlier one's state by a read at that state's version. Every read at a time closes it, and this one did not ask whether it may. The other readers at a version do ask, or take it from a `read_time` that was checked.

**The fix.** A version that is too far ahead is read with `Consistency::Reached`, which closes nothing. That is safe, since the group has reached the version, and its later ones are higher.

**The test.** `a_later_batch_of_a_group_in_the_future_moves_no_other_groups_version` fails without the fix.

**The cost.** None: such a read takes a barrier in place of a close.
