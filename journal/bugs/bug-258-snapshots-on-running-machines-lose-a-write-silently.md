# Bug 258: snapshots on running machines lost a write without a warning

**How it showed.** Three snapshots were put back on running machines. The nodes recovered from each other, although their counters were ahead.

**The cause.** The counter was proof only within one life of a disk, and each recovery begins a new life.

**The fix.** The counter remembers where each life since the boot has ended (see bug 180). A disk of a life that it has never seen is old if a later
disk has been started on. Besides, replicas now tell each other which incarnations have been in good standing. Such an incarnation was on its node's
disk, so a disk that does not know it is old. That proof outlasts a reboot, and no power cut can cause it.

The simulator then found a snapshot that was the node's very last state, and was put back after the node had served from an empty disk in between. So a life now says
whether the node has served in it, and any disk from before such a life is old.

**The test.** `snapshots_that_are_put_back_a_second_time_are_still_proved_old`, the script `peers_prove_a_disk_old`, and the tests in
`protocol/src/trail.rs`.

**The cost.** A second table in each claim and record.
