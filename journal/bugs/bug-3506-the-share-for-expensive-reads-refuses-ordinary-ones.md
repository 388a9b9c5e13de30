# Bug 3506: the share for expensive reads refuses ordinary ones

**This bug is open.**

**Who found it.** An independent record of clients under faults, at `729cc945`.

**How it showed.** Ordinary reads of small groups were refused for the share of expensive reads, with no large neighbour.

**The cause.** It is not known. It may be that of bug 3064.

**What is left.** No fix has been tried yet. The record should be made again, with many transactions over several groups and two nodes a region.

**No test shows it.** No small case is known.
