# Bug 4701: a dark node refuses late

**Found by** an independent test of the promises under faults.

**How it showed.** A node that had been dark for a minute, or had restarted while dark, refused each write only after 2 s. After a reboot its current reads took 4.5 s. With tokens, every call took 2 s from the fifth second of darkness on.

**The cause.** The waits for a confirmed clock and for a confirmed list of tokens never asked whether the node was cut off. And only a replica in good standing said that it was, so a search went on until its deadline.

**The fix.** Both waits end at once if all of the node's links say that it is cut off (`node/src/stalled.rs`). A recovering replica says so too. Where no replica is in good standing, gossip must agree, since such a node may have no links.
Gossip alone was not chosen, because it can be seconds late to hear that a majority is back. Vouching, and requests that work without a majority, still wait, so that a node that was paused can first hear of a revocation.

**The test.** `a_node_that_reboots_in_a_dark_region_comes_to_refuse_at_once`. In the cases that showed it, with and without tokens, a refusal now takes under 0.05 s.

**The cost.** A call whose node lacks a confirmation sends one message to each partition. One that comes in the last 2 s of an outage is refused, where it might have succeeded.
