# The port has crates of its own

**The problem.** One crate, `api`, had the client port, the meaning of a request, and a node's side of both. By an independent count, 38 of its files imported each other in a circle.
A gateway needs the first two, and so linked `node`, `worker` and RocksDB. Flow control and transactions were both about to change that code.

**The choice.** There are four crates now, and `make lint` fails if the gateway depends on a node's.

| Crate | Has | Largest circle of imports, in files |
|---|---|---|
| `turn` | Admission on a real clock, the batch window, noticing a pause, and chores | Under 4 |
| `call` | What a request means, its errors, and the gateways' wire | 5 |
| `port` | Connections, HTTP and gRPC | 7 |
| `api` | A node's side | 8 |

A circle is counted by `use` and by paths, without tests. A method that another file adds to `Call` counts as no import, and `Call` still has methods in over twenty files.

**What had to change,** beside moving files:

- The port judged tokens through the node's `Keeper`. It now has a trait for that, and a gateway's keeper is a type without values. Confirming a token for an operator's request moved behind `Backend::route`.
- Half of several files was about the request, and half about executing it: commits, scans, indexes, ids and a gateway's orders. Each was cut in two.
- Most circles came from a file that imported a sibling through their parent's re-export. Moving the crates alone left circles of 33 in `api` and 18 in `port`.

**What lost.** A trait object for the keeper would have kept `Call` and `Guard` free of type parameters, but costs an allocation for each check of a token.

**The cost.** The move deletes nothing, and the new manifests and imports add lines. Much of `call` and `port` had to become public, because a node's side of the gateways' connections uses it.
