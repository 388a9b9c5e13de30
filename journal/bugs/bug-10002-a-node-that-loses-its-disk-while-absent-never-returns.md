# Bug 10002: a node that loses its disk while it is absent never returns

**This bug is open, and has no test yet.**

**Found by** an independent test of recovery.

**What happens.** A node refills slowly, and lists itself as absent so that its region rebuilds its shards. If its disk is replaced again meanwhile, it stays absent without shards, and `quorate status` says "Healthy".

**The cause.** The note that the node has left of its own accord lies on the disk that is replaced (`node/membership/refill.rs`).

**A fix** would keep in the map why a node is absent. None has been tried.
