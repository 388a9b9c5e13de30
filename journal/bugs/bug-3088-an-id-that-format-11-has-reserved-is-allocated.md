# Bug 3088: an id that format 11 has reserved is allocated

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** By reading. After an upgrade from `c64d4c4`, `AllocateIds` can give an imported id between 2^51 and 2^52, and a write then replaces that entity.

**The cause.** `c64d4c4` recorded no reservations, which was [bug 1201](bug-1201-reserved-ids-are-allocated-again.md). The upgrade does not make them up from the stored keys.

**What is left.** No fix has been tried yet. The changelog says to call `ReserveIds` again.

**No test shows it.** It needs a cluster that `c64d4c4` has written, with an imported id just ahead of its counter.
