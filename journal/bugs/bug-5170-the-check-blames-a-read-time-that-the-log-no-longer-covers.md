# Bug 5170: the check blames a read_time that the log no longer covers

**Found by** an independent review of a narrower form of the check's excuse 3130.

**How it showed.** That form allowed a refused `read_time` only after every region had restarted or moved a shard. A run of 100 s with three regions and only slow links then failed. Six runs of CI's kinds had passed.

**The cause.** A small store trims its log at 32 MB, and its history goes with that. With no fault, times of ten seconds ago were refused after 10,000 small commits. The manual allows that, and it is part of known issue 3068. The failed run fits this, but was not traced further.

**The fix.** [That rule](bug-5170.patch) was undone, so **excuse 3130 is as wide as before.** A right one must know how far each node's log reaches.

**The test.** None.

**The cost.** None.
