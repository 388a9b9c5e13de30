# Bug 960: a second salvage skips too few versions of the map

**How it showed.** An independent review suspected it, and a test with real nodes confirmed it. The map's shard was salvaged twice, and the only survivor of the second loss had not heard the map that was written after the first.
A disk from between the two salvages was then put back. Its map passed for the newest, and retired the survivor, as in [bug 850](bug-850-a-lost-disk-retires-a-survivor.md).

**The cause.** A salvage raised the version by a million from the newest map that was left. The first salvage had done the same from the same map, so the lost disks were still ahead.

**The fix.** The node that takes the order chooses the version, and sends it to all. It is at least the time in microseconds since 1970, so it exceeds those of earlier salvages even if no disk that is left knows of them.
To count salvages would not do, because the survivor may be a disk from before the first. A node also keeps the versions that earlier salvages have given up apart from those of the open one, which may never end.

**The test** is `a_lost_disks_map_stays_out_although_the_survivor_missed_the_map_of_an_earlier_salvage`. Without the fix the lost disk retires a node.

**The cost.** The order between nodes and its local record each have a new field. After a salvage the map's version has sixteen digits.
The fix rests on the clocks of most regions, as update times do. If they were further ahead at the first salvage than the time that has passed since, the version is high enough only if a disk that is left was told of that salvage ([bug 1016](bug-1016-a-salvage-forgets-how-far-an-earlier-one-went.md)).
