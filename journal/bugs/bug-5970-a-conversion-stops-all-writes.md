# Bug 5970: a conversion stops all writes

**Who found it.** [An independent test](../testing/disks-and-the-upgrade.md), which read two designs side by side.

**How it showed.** A store of `b299f29f` had 666 MB of values that do not compress. Its disk was grown by as much as `quorate status` asked for. The conversion then took it to 91%, and 39 commits in a row were refused until the blob files went.
All regions convert at the same time, and a large node would be in that state for hours.

**The cause.** A conversion left a twentieth of the disk free, and [the rules for room](../storage/rules-for-room.md) refuse commits below a tenth.

**The fix.** The node tells its store the reserve, and a conversion waits unless it leaves a fifth more than that.

**The test** is `a_conversion_stays_clear_of_the_reserve`, which checks only the sum. The run above was repeated by hand, and the conversion refused no commit. A larger disk has a larger reserve, so the status asked for a little more after the first growth.

**The cost.** A store converts by itself only if it takes up to 44% of its disk, where it was 47%. The rule does not count on mail being packed to less.
