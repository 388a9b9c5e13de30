# Bug 536: a client waits for ever for a load that hangs

**How it showed.** A shaken run of the script `health/five_late_disks_refuse_nobody` found a request that the protocol never answered. Its group could not be read from the disk, other jobs came back, and no peer was healthy.

**What caused it.** The clients of a group that is being loaded were sent elsewhere only if the whole disk hung, or if another region was better placed. Their own time limit begins once the group is in memory.

**How it was fixed.** They are also sent elsewhere once the first of them has waited for half the time that a request may take.

**Which test shows it.** The script `health/a_client_does_not_wait_for_ever_for_a_load_that_hangs`.

**What the fix cost.** If the disks of all regions need over two seconds for a load, a request goes on to the next region instead of waiting.
