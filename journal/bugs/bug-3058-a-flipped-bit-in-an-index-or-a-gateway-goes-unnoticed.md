# Bug 3058: a flipped bit in an index or a gateway goes unnoticed

**This bug is fixed in part.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** By reading. A bit that flips in the index of queries without an ancestor can hide a result. One that flips in a gateway's memory is not noticed.

**The cause.** Neither has checksums, as rows in memory do.

**The fix for the index.** Each entry ends with a checksum. A search ends between two entries that it has been compared with, so it is right if those two are sound. Every seek and insertion checks them, and a removal checks its own entry.
An index that fails is dropped, another region answers that query, and the next one builds it again. A scrubber would have left a window, and checking all entries for each query would cost as much as a scan.

**The test** is `a_flipped_bit_in_an_entry_hides_no_group`, which flips each bit of each entry.

**The cost** is 4 bytes an entry, beside about 140, and a second search of the tree for each seek.

**What remains** is of the two kinds in [bug 502](bug-502-a-bit-flips-where-one-node-works-alone.md). The lists of groups beside an index, and a gateway's tables, are bookkeeping.
`known_issue_3058_a_flipped_bit_in_the_roster_hides_no_group` shows that.
A gateway passes requests and replies on as the client's own bytes, so it lengthens the two windows that no server can close. A checksum there would shorten them for calls that wait, and has not been built.
