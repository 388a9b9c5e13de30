# Crates for routing and transactions

*Nodes, gateways and the simulator share that code.*

## The problem

Transactions were request handlers over a real worker and real clocks, so no seed could replay them, and no process without a store could use them or the search for a replica.
Bugs 134, 521, 523, 1040, 1070 and 1081 were each a wait that a write's deadline did not count, and two callers still converted between the clocks by hand.

## The choice

- `route` has the search, the floors and the requests. It asks its user for two traits. `Vantage` is enough to route anything, and `Replicas` adds a node's reads and commits.
  One trait would have made a gateway implement attempts with packed transactions, which it may not send.
- `WriteLife::begin` reads the boot clock and only then looks for a cancellation. The router, the call to a peer and `Worker::commit` take nothing else as a write's deadline.
- `txn` has the ids and the table. The table is generic over what its owner holds: a snapshot and a referral at a node, the home at a gateway, and rows in the simulator.

A node's referral stays in `api`, as tasks. Making it a state machine too would let the simulator run direct callers, but would rewrite code that the gateway does not use.
