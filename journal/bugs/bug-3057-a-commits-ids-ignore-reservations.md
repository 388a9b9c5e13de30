# Bug 3057: a commit's ids ignore reservations

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** By reading. A commit can give an incomplete key an id that `ReserveIds` has reserved. If that entity exists, the commit fails, and nothing is lost.

**The cause.** Such ids are derived from the transaction's id, so that any node gives a repeated commit the same ones. They are not compared with the reservations.

**What is left.** No fix has been tried yet.

**No test shows it.** The id is one of 2^52, and a client learns it only by committing.
