# A disk that is proved old counts as lost

*Three disks that had lost synced writes recovered without a warning.*

2027-01-01

## The problem

A shard refuses to recover from three empty disks. Three disks that had each lost their last synced writes recovered from each other, and an
acknowledged write that only they held vanished without a warning. That is outside our assumptions, but each node *knew*: its freshness counter was
ahead of its disk. An independent review of the fixes for the outside audit found it. The simulator refuses a third lost disk, so it could not.

## What counts as proof

| The counter is | It means | Counts as lost |
|---|---|---|
| missing | A reboot, or a power loss, perhaps in every region | No |
| behind the disk, or equal | A crash between a sync and the raise, or nothing at all | No, and the replica need not recover |
| **ahead of the disk, in the same life** | The counter is raised only after a sync, so the disk has lost synced writes | **Yes** |
| of another life | Another folder ran here in between, such as an empty one on a disk that was not mounted. It may never have voted | No |

A torn last write was never reported as synced, so the counter does not cover it. A store that an operator has put back with `restore-store` begins a new life,
so three of those still recover, as the guide promises. Snapshots that are started on other machines have no counter. Snapshots that are put back on
three running machines now need `quorate cluster salvage`, which is the purpose of the change.

The proof is saved in each replica's record, in the same write that replaces the counter's life, so it outlasts a restart and a reboot. It ends when that replica has
recovered. An old disk is still copied from, since it may hold the last copy of something. It only counts towards the refusal.

## What is left

A disk that is rolled back together with a reboot, or to before an earlier reboot, leaves no proof. A counter on a second disk would give one, but it would add a
sync to every write.
