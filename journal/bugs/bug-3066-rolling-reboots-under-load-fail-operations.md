# Bug 3066: rolling reboots under load fail operations

**This bug is open.**

**Who found it.** The benchmarks.

**How it showed.** At 70% of saturation, rolling reboots failed up to 38,732 operations in two runs of three, and a power cut 586.

**The cause.** Each group needs a fence after its leader's reboot, and [the cores are short](../protocol/when-the-cores-are-short.md) for those beside the load.

**What is left.** [Gateways now hold the calls](../speed/calls-wait-for-a-repair.md) of shards that every region is repairing, which has ended the collapse after a power cut, but not the failures while it is repaired. The entry on short cores says what was tried first. From version 14, [one close fences a whole shard](../protocol/a-ceiling-fences-an-absent-leader.md), and reads take no slots. Near saturation, calls can still fail for other reasons.

**Run again,** once each: `quorate bench comeback --writes 900 --users 20000 --partitions 1 --reboot-every 12 --seconds 10 --fault reboots --rest 8`. Five nodes, their gateways and the load shared four cores with other programs, so this was at saturation or beyond.
During the reboots, `729cc945` failed 15,537 of 53,861 writes and 34 reads. Today's code failed 9,202 of 53,628 and no read, and 59 writes before any fault. No answer was wrong. Nothing was fixed, so the difference is probably noise.

**The test** of that cause is `the_groups_of_a_leader_that_reboots_are_read_without_a_slot`, in the simulator. The failures themselves take minutes of load near saturation.

**Shorter lists** have since [ended most of the empty entries](../protocol/lists-leave-out-what-the-asker-has.md) after reboots. Calls can still fail near saturation.
