# Bug 5972: a small rest of deleted rows waits for the pass

**Who found it.** [An independent test](../testing/disks-and-the-upgrade.md), in a run of the store's tests.

**How it showed.** `deleted_rows_stay_for_a_view_and_then_go_without_waiting_for_a_pass` waited two minutes in vain, in one run of two. It deletes 20 MB, and wants under 1 MB to be left. No answer is wrong, and erasure's limit holds.

**The cause** was not traced. A pass hurried only while the rows took over 16 MB. If another compaction freed a part first, the rest was below that, and waited for the schedule.

**The fix.** That limit follows the cache, as the other sizes of a store do: it is one part in 32, from 0.5 to 16 MB. With four copies of the test on two cores, three of four had stopped at 8 to 12 MB. Now twelve of twelve pass. A rest of about 1 MB could still have too few deletions to hurry a pass.

**The test** is the one above, which has been left as it was.

**The cost.** A small store with a cache of under 512 MB makes more passes.
