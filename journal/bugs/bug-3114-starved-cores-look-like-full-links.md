# Bug 3114: starved cores look like full links

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** On starved cores, some commits are refused with `commit/links`, although the links have room.

**The cause.** [A link's queue is judged by pings](../network/full-links.md), and those then wait 40 to 60 ms at their two ends.

**What is left.** No fix has been tried yet. Smoothing the delays [gained nothing](../network/waits-and-not-busy-time.md#when-every-machine-is-robbed) for bug 2552, which has the same cause. A ping would have to say how long it waited at each end.

**The test** is `known_issue_3114_no_commit_is_refused_for_links_that_have_room`, in simulated time. It is expected to fail.

**Since commits [wait by their deadlines](../speed/one-queue-that-admits-by-deadline.md),** that test passes, as `no_commit_is_refused_for_links_that_have_room`. The window learns to tolerate the delay before any commit runs out of time. Commits are still held back meanwhile, so the cause stays open with bug 2552, whose test shows it.
