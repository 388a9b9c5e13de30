# Bug 5972: a small rest of deleted rows waits for the pass

**Who found it.** [An independent test](../testing/disks-and-the-upgrade.md), in a run of the store's tests.

**How it showed.** `deleted_rows_stay_for_a_view_and_then_go_without_waiting_for_a_pass` waited two minutes in vain, in one run of two. It deletes 20 MB, and wants under 1 MB to be left. No answer is wrong, and erasure's limit holds.

**The cause** was not traced. A pass hurries only while the rows take over 16 MB. If another compaction frees a part first, the rest is below that, and waits for the schedule.

**The fix.** **This bug is open.** A lower `MIN_HURRIED_BYTES` is the thing to try. It gives every small store more passes, so it needs a run of all tests.

**The test** is the one above, which has been left as it was.

**The cost.** None.
