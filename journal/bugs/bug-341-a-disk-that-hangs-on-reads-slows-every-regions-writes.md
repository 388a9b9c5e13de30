# Bug 341: a disk that hangs on reads slows every region's writes

**How it showed.** Writes from other regions to the cold groups of such a node took three to four seconds, and the node went on saying that it was ready.

**What caused it.** A disk counted as hung only if no job at all had come back for 0.7 s. Most jobs are done from memory, so any traffic hid the hang.

**How it was fixed.** The host also goes by the age of its oldest load or quick apply. Once that is over 0.7 s the node is not well, so its peers take its groups over and grant it no lease. While some peer is healthy
it sends its own clients there, and after five seconds `/readyz` fails. It does not fall silent, because a slow checkpoint can make all five nodes late at once, and they must then go on serving.

**Which test shows it.** The script `health/jobs_that_come_back_do_not_hide_one_that_hangs`. A third of the random runs require three regions to commit while the other two are slow, or have disks that hang.

**What the fix cost.** One read that hangs takes its whole partition's clients off the node. A node whose applies wait that long for a checkpoint loses its leases. The first write to each partition still waits for the 0.7 s.

An independent review made three, four and five nodes late at once. Five refuse nobody, which the script `health/five_late_disks_refuse_nobody` now shows. Three or four delayed writes by two seconds, which is
[bug 485](bug-485-writes-go-back-and-forth-at-an-unwell-leader.md). While four are late, the fifth gets all their clients.
