# Bug 174: one bad block and a power cut stop a shard

**How it showed.** The power failed everywhere just after a write. The only node that had applied it had a bad block in that group. The other four stayed in recovery for ever,
although each had the write among its votes. Seed 1069812 had shown the same wait, and the simulated operator had been widened to end it.

**What caused it.** A recovery had to apply every slot that a peer had applied. Nobody could send this one, and only a majority in good standing could decide it again.

**How it was fixed.** The recovering replicas check their votes against the digest of the damaged copy's log, as for [bug 183](bug-183-three-good-regions-cannot-decide-a-damaged-slot-again.md).
If the votes are gone, the recovery ends without the group, as for [bug 175](bug-175-a-lost-group-keeps-its-shard-from-recovering.md).

**Which test shows it.** The script `damage/a_recovery_proves_its_votes_on_a_slot_that_only_a_damaged_copy_has`. It replaces one that required the wait.

**What the fix cost.** Nothing beyond those two fixes.
