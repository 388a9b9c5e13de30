# Bug 3114: starved cores look like full links

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** On starved cores, some commits are refused with `commit/links`, although the links have room.

**The cause.** [A link's queue is judged by pings](../network/full-links.md), and those then wait 40 to 60 ms at their two ends.

**What is left.** No fix has been tried yet.

**No test shows it.** It depends on how the cores are shared.
