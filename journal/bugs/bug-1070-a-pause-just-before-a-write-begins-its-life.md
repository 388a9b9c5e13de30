# Bug 1070: a pause just before a write begins its life goes uncounted

**How it showed.** An independent review of [bug 1040](bug-1040-a-large-commit-outlives-its-cancellation.md) made a worker of a real node sleep for three seconds, just after it had found that no cancellation
could be lying unread. The client cancelled its commit during that pause, and the node's region was dark. Five seconds after the cancellation, the entity was deleted in another region.
When the region returned, the commit wrote the entity again, in two runs of two. That breaks B16. A real pause must fall between two readings of the clock to do this, so it is rare, and it has not been seen without help.

**The cause.** The node first looked how far its worker and its connection were behind, and then read the clock from which the write's 4.5 s count. A pause between the two was too late for the first, and too early for the second.

**The fix.** The router reads the boot clock first (`begin_life`). An earlier pause is seen by the look, and a later one is a part of the write's life. The same holds for a suspension of the machine.
The look is no longer an asynchronous function, so no wait can come between the two again.

**The test** is `a_pause_after_the_last_look_for_a_cancellation_is_a_part_of_the_writes_life`. With the fix, the deletion also held in both runs with real nodes.

**The cost.** None is known.

The same review found [bug 1081](bug-1081-a-suspension-goes-uncounted-in-a-forwarded-commit.md).
