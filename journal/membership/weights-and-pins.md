# Weights and pins

*Shares follow weights by Sainte-Laguë's method, and a shard that was moved by hand is pinned. A new cluster has 2,048 shards.*

**The problem.** Shards were divided by count, no command moved one, and the default of 256 suited only 25 nodes a region. A further node became active with no shard, and no warning.

**Weights.** Giving out one shard at a time, to the node that is furthest below its share, makes the same choices as the old rule when weights are equal. So the tests of alignment did not change.
Largest remainders would too, but cannot easily begin from the shards that are pinned. The usual weight is 100 and not 1, so that one node can be made smaller without naming all others.

**A move needs a pin.** Balancing first gives up the shards that alone need some peer. A shard that was moved by hand is exactly such a one, so the next order would have undone the move.

**The default.** Two idle demos ran side by side for 24 s. With 256 shards a node took 1.0 s of CPU and 82 MB, and with 2,048 it took 1.9 s and 120 MB, their starts included.
That is a small price beside a limit that can never be raised. Only `cluster init` changed. A configuration without `shards` still means 256, since that number must never change for a cluster.

**A site** needs no new design. Under `bench mail` at 100 writes and 800 reads a second, with 32 shards, both nodes of eu-west were replaced by two new ones in 26 s, four shards at a time. None of 80,784 operations failed, and `verify` passed.
That was one run, in which the new site had the old one's distances.
