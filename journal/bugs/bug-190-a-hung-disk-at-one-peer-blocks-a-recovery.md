# Bug 190: a hung disk at one peer blocks a recovery

**How it showed.** A rebooted node never recovered while the disk of one peer hung, although its other three peers were healthy.

**What caused it.** An attempt chose three peers once, and kept them for as long as their links were up. A peer whose disk hangs keeps its link, and never records the new incarnation.

**How it was fixed.** If a peer has owed the same answer for six seconds, or has been unhealthy for that long, and enough others could do without it, the attempt begins again with that peer last in line.
The time doubles for a peer each time, so a recovery among slow peers still ends. The first copy of an empty replica changes its source in the same way.

**Which test shows it.** The script `recovery/a_peer_whose_disk_hangs_is_passed_over`. A third of the random runs require a replica to recover while the fifth region is broken, slow or hung.

**What a review found.** A node that had to take a farewell back chose the same hung witness again and again (seed 23092622). It now makes an ordinary recovery if the other three
peers are in good standing (`recovery/a_witness_whose_disk_hangs_is_passed_over`).

**What the fix cost.** A new attempt lists the shard's groups again, though it fetches nothing twice. A peer that is only slow can cause that a few times.
