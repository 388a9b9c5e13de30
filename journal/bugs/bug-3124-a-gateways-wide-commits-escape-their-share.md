# Bug 3124: a gateway's wide commits escape their share

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Through a gateway, a commit of many groups outside a transaction is not held to its project's share. At a node it is.

**The cause.** By reasoning, a gateway sends each group's part as a commit of its own, so no node sees a wide one.

**What is left.** No fix has been tried yet.

**No test shows it.** It shows only as a rate.
