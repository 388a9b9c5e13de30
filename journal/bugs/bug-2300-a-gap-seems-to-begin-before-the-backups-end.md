# Bug 2300: a gap seems to begin before the backup's end

**How it showed.** By reading, while bug 2222 was closed.

**The cause.** A round without news writes no file, so its time is known only to its replica and to whoever asked. If that was `backup wait`, the keeper may give the next writer an older time.
That writer's gap then seemed to begin before the backup's end, so a restore to the latest time took its image, with parts of later transactions.

**The fix.** Since bug 2222, the end never moves into a gap that has been written. So an end within one was there first, and the pieces before the image are complete up to it.
A restore to the latest time skips every image that stands in for entries and is later than the end. A restore to a given time in such a gap is still refused, which is needless but safe.

**The test** is `an_image_whose_writer_has_not_heard_of_the_backups_end_brings_no_part_of_a_transaction`.

**The needless refusal** went with bug 3606. A writer now reads both tallies when it loads a chain, and before it leaves a gap. Only a tally that is still on its way can be missed. The test is `a_gap_begins_no_earlier_than_the_backups_end`.
