# Bug 180: a second start erased the proof that a disk was old

**How it showed.** Three snapshots were rightly refused. When they were put back again, or after a start on empty disks, the nodes recovered without
an acknowledged write.

**The cause.** The first start gave the counter a new life, and saved the proof only on the disk that was then replaced.

**The fix.** The counter keeps the last stamp of each earlier life. Comparing numbers across lives would have been simpler, but would accuse the real
disk after a start on the wrong one.

**The test.** `snapshots_that_are_put_back_a_second_time_are_still_proved_old`, and the script `a_second_start_does_not_erase_the_proof`.

**The cost.** The counter has a new format, and takes up to 360 bytes for each partition.
