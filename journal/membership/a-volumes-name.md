# A volume's name

*An image counts as a lost disk if it is on a volume of another world-wide name.*

**The problem.** [One rule for copies](a-copy-counts-as-a-lost-disk.md) goes by inodes, which an image of a volume keeps. So images still served as a second cluster (bugs 463 and 514), and snapshots of volumes are the usual copies.

| What could tell an image | Verdict |
|---|---|
| The machine's id or serial number | Every rescheduled pod and every moved volume would look like an image |
| The UUID of the file system, of LVM or of LUKS | It is inside the image |
| Any serial number of the device | virtio's and QEMU's are whatever the hypervisor was told, often the slot's name. A moved volume could change it |
| **The `wwid`, if it begins with `naa.`, `eui.`, `uuid.` or Amazon's `nvme.1d0f-`** | The standards make it the volume's own. A snapshot is restored to a new volume |

The store records the name, and finds it through a partition and through a mapping of one disk. A device of several disks has none, since a member may be replaced.
Two names differ only if they have the same kind and length, since another kernel may prefer another of a volume's names. A name that appears or changes its kind is recorded, and one that vanishes proves nothing.

**If it errs.** A volume that changes its name, as in a live migration between arrays, counts as lost at its next start, unless a freshness counter proves it. The chart's counter is durable, so a pod is never affected.
Such a node recovers as it would after any reboot. Only if a majority of the regions do so at once does a shard wait for a salvage, which then loses nothing.

It also narrows bug 262, where a rollback is made by attaching a new volume. What remains is volumes without a name, and rollbacks in place.

**The test** is `images_of_named_volumes_serve_nothing_but_the_volumes_may_move`, on a made-up `/sys`. No real cloud volume was tried.
