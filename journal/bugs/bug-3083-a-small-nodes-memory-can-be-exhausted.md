# Bug 3083: a small node's memory can be exhausted

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`. An independent test of the guards added the gateway's case, by reading.

**How it showed.** By reading. Hostile clients or a slow peer can exhaust a small node. A gateway keeps each watch's request, of up to 2 MiB, and charges it 10 KiB.

**The cause.** [Only some limits follow the memory](../storage/limits-follow-the-memory.md). Those of large calls, the links' backlogs, open transactions and gateways are fixed.

**What is left.** No fix has been tried yet.

**No test shows it.** It would have to measure memory under a flood.
