# Bug 3058: a flipped bit in an index or a gateway goes unnoticed

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** By reading. A bit that flips in the index of queries without an ancestor can hide a result. One that flips in a gateway's memory is not noticed.

**The cause.** Neither has checksums, as rows in memory do.

**What is left.** No fix has been tried yet.

**No test shows it.** One would have to flip a chosen bit in a running process.
