# Bug 3550: a former machine's counter passes an old disk

**How it showed.** An independent test of storage moved a node with `durable_counter_dir` to a second machine, put a snapshot back, and started it on the first, which had not been rebooted.
It voted with two regions that lacked an acknowledged write. That write was then gone in all five.

**The cause.** The durable counter was read only if the one in memory was missing. Since [bug 1407](bug-1407-a-new-pod-voids-the-durable-counter.md) the node had gone on elsewhere in the same life, so every later disk was ahead of the counter that had stayed behind.

**The fix.** Each place keeps trails of its own. Either can prove a disk old, and a disk is fresh only if both say so. A start on the durable place alone begins a new life. [The decision](../membership/a-counter-that-moves.md) has the options, and the other rules that assumed that a counter stays.

**The tests** are `the_counter_of_a_former_machine_passes_no_snapshot`, and the seeded runs of `counter/wanderings.rs`, which find this bug under the old rules.

**The cost.** One more sync at a start. A batch of votes takes the same two writes and one sync as before.
