# Bug 532: a segment that is cut short passes for a power cut

**How it showed.** The last segment of a vote log lost its end, with several frames that had been synced. The store opened without them. After a reboot the freshness counter could not notice, so
`quorate vouch`, or three such disks, could lose acknowledged writes.

**What caused it.** A segment that had not been prepared began as an empty file, so a short file could be what a crash had left.

**How it was fixed.** Such a segment is now a sparse file of its full length, which is synced before any frame goes into it. Opening takes it for damage if no file has the place where the log ends.
A file that has lost only unused room is in order. Frames that have been *replaced* with zeros at the very end of the log leave exactly the bytes of an older disk, and count as one.

**Which test shows it.** `a_log_whose_last_segment_is_cut_short_is_damage`. Four older tests took a segment's length for the end of the log, and now look for its last
written block, so they spoil the same bytes as before. One of them also shortened the file to imitate a write that was cut short. No crash can do that any more, so it leaves zeros there.
An independent review found that two more tests spread their cuts, flips and holes over a segment's length, so that five in six had come to hit unused room. They now spread them over
the written part again, and every such cut must count as damage. `a_segment_that_was_never_finished_or_has_lost_only_unused_room_is_no_damage` covers the other side.

**What the fix cost.** One more sync for each segment that was not prepared: the first after a start, and those in a burst of large writes. It was not measured.
