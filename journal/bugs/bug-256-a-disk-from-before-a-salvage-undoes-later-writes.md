# Bug 256: a disk from before a salvage undid later writes

**How it showed.** One region was off while the others recovered twice, and then lost their disks. After the salvage one lost disk was put back. Its
node became ready, and its history replaced the later writes in all five regions.

**The cause.** A disk counted as part of a salvage if its table had an incarnation at least as high as the one that made the salvage. That incarnation
is only one more than the survivors knew, so a lost disk could pass. Two salvages could also get one number.

**The fix.** A salvage has a name, a hash of the lives of the five replicas. The request to record an incarnation carries it, and each disk saves it
before it is copied from. Only a disk with that name takes the salvage for its own. Replicas whose salvages differ never count each other, and a disk
that turns up cannot make a serving shard obsolete. A salvage of the map also skips a million versions, so that a lost disk's map cannot pass for the
newest ([bug 851](bug-851-a-restart-lets-a-lost-disks-map-win.md) has the test).

A survivor may be cut off between being copied from and hearing that the salvage has ended, and then meet a lost disk first. It gives the name up at
that moment, and so stays out too (the script `a_survivor_that_meets_a_lost_disk_first_stays_out`).

**The test.** `a_lost_disk_that_knows_later_incarnations_than_the_salvage_stays_out`, the scripts `a_lost_disk_with_later_incarnations_stays_out` and
`two_salvages_with_one_number_do_not_mix`, and `sim/tests/salvage.rs`.

**The cost.** A new field in the replica's record and in one message.
