# Bug 253: a displaced node waited for an operator

**How it showed.** An original that had just been wiped or moved stayed refused after its copy had gone. And after a power cut that the copy did not
survive, the original and the other four regions waited for each other.

**The cause.** Only a folder in its own place stood by, and it returned only when three other replicas were in good standing.

**The fix.** Every process that is refused as a copy stands by. It returns when the other has been gone for 15 s, or 18 s if its folder is empty or
has moved, and three other disks of each shard answer, in any state. With fewer the shard could not recover anyway. Where the other process may have
voted, the returning disk counts as lost until it has recovered.

**The test.** `a_displaced_node_returns_although_it_looks_like_the_copy` and
`a_displaced_node_returns_after_a_power_cut_that_its_copy_does_not_survive`.

**The cost.** A forgotten clone takes over when its original has been off for 18 s.
