# Bug 5110: four more loops drop their errors

**Who found it.** A reading of the places at which a node or a gateway starts a task or a thread, after [bug 4680](bug-4680-a-background-loop-fails-unseen.md).

**How it showed.** By reading.

- A node that could not accept its peers' connections said nothing.
- A node that could not read its own memory use, as for lack of file descriptors, took it for none, and let its cache grow.
- A gateway that could not read its token file went on with the old token, and said nothing until it next dialed.
- A gateway that could not put its deleted commit list back said so only in its log.

**The cause.** The transport and the gateway had nowhere to report to.

**The fix.** All four note their rounds, and a gateway has `quorate_failing_background_tasks` too. `quorate status` knows of no gateways. The cache stays as it is while the memory is unknown.

**The other loops.**

| Loops | Where a failure shows |
|---|---|
| Those of bug 4680, and noting salvages | `quorate status` and the metric |
| Syncs, checkpoints, saving the map, the tokens, a proof of a rollback or the end of a presumption | The store takes no more writes, which the node looks for, and reports as a failed disk |
| Gossip, links, dialing, the search for addresses, warm connections, readings of clocks, comparing tokens | The peers' health, and `/readyz` |
| The backup's rounds, its probe and the parting from a moved shard | `quorate backup status` and the lag |
| A gateway's dials, pings, charts and seeds, and the records of its list | Its `/readyz`, and `quorate_gateway_node_healthy` |
| Expiry of transactions and sessions, admission, notices | They have no errors |
| Closing times, and compacting a shard that has left | **Nowhere by themselves.** The first only runs out of time, and a read that needs it gets an error. RocksDB's binding returns no result for the second |
| Deleting a damaged store, and taking the secrets out of `restore.json` | They run once, and log a warning. The first has the alert `StoreIsKept` |

A panic in any of them ends the process.

**The test** is `a_gateway_that_cannot_read_its_token_says_so_in_its_metrics`. The other three have none.

**The cost.** A lock for each round.
