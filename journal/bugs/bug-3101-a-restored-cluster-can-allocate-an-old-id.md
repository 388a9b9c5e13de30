# Bug 3101: a restored cluster can allocate an old id

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** By reading. A restored cluster can allocate an id that the old one gave out after the backup's end. A cluster that is created again can do so with any old id.

**The cause.** A new cluster begins at a random one of 2^31 blocks of ids, and knows only the blocks that the backup has.

**What is left.** No fix has been tried yet.

**No test shows it.** The overlap takes a small chance, which a test cannot steer.
