# The journal

One entry for each decision: the problem, the options, and the numbers that settled it. An entry describes
the code as it was that day. [docs/](../docs) says how things stand now. Older entries say "seat" for a replica, "standing" for its status,
and "readers" for lease regions.

Start with [the baseline](baseline.md), [transactions are decided in the log](transactions-are-decided-in-the-log.md)
and [the queue that nobody saw](the-queue-that-nobody-saw.md).

## The protocol

| | |
|---|---|
| [transactions-are-decided-in-the-log](transactions-are-decided-in-the-log.md) | The leader only orders; every replica validates |
| [readers](readers.md) | Which regions read locally, given that every write waits for them |
| [a-penalty-that-never-ended](a-penalty-that-never-ended.md) | A healthy reader that never got its lease back |
| [hot-groups](hot-groups.md) | What one proposer, batches and many slots in flight are each worth |
| [turns-for-distant-regions](turns-for-distant-regions.md) | Far regions lost every conflict, and now get a turn |
| [summaries-without-an-index](summaries-without-an-index.md) | How a seat learns which groups it has missed |
| [coming-back](coming-back.md) | Catching up millions of groups without hurting clients |
| [returning-to-a-full-load](returning-to-a-full-load.md) | Five reasons why a region that came back failed its clients |
| [a-large-group-that-is-behind](a-large-group-that-is-behind.md) | Promises that blocked links, and a bound on what a lagging replica holds |
| [what-a-deleted-group-leaves](what-a-deleted-group-leaves.md) | Why its small record is never reclaimed |
| [replicas-that-differ](replicas-that-differ.md) | Noticing a wrong execution within seconds, and repairing it without losing a write |
| [takeover-in-one-round-trip](takeover-in-one-round-trip.md) | Skipping Prepare breaks the model, and one for a whole shard does not pay |

## Nodes that come and go

| | |
|---|---|
| [creating-a-cluster](creating-a-cluster.md) | Why only an operator creates a cluster, and why a wiped founder cannot vote |
| [an-address-is-not-an-identity](an-address-is-not-an-identity.md) | Nodes that move, copies of nodes, and retired nodes |
| [moving-shards](moving-shards.md) | The shard map, with no master, and moves under load |
| [a-move-is-not-a-lost-disk](a-move-is-not-a-lost-disk.md) | Two ways in which a move stopped shards for good |
| [only-an-operator-writes-a-disk-off](only-an-operator-writes-a-disk-off.md) | The automatic rebuild lost writes, and is now a drain; salvage after three lost disks |
| [following-a-replica-back-to-its-votes](following-a-replica-back-to-its-votes.md) | A rebuild that went back and forth forgot where the votes were |
| [a-disk-that-is-proved-old](a-disk-that-is-proved-old.md) | Three disks that had lost synced writes recovered without a warning |
| [state-transfer-and-verify](state-transfer-and-verify.md) | Copying a group whole, and proving that copies agree |

## Transactions and queries

| | |
|---|---|
| [transactions-at-home](transactions-at-home.md) | Answers that are safe for clients which resend and retry |
| [at-most-once-without-clocks](at-most-once-without-clocks.md) | How long outcomes are kept, without trusting a clock |
| [validation-by-value](validation-by-value.md) | The first check of conflicts and phantoms, which ran each query again |
| [verdicts-from-the-log-alone](verdicts-from-the-log-alone.md) | Why that split the replicas, the record of changes that replaced it, and budgets |
| [rows-and-covering-indexes](rows-and-covering-indexes.md) | A group's rows, and a listing in one scan |
| [transactions-are-compressed](transactions-are-compressed.md) | What a write costs the WAN |

## Storage

| | |
|---|---|
| [storage-engine](storage-engine.md) | Why RocksDB, and how little its settings are worth |
| [a-gap-is-not-a-crash](a-gap-is-not-a-crash.md) | Telling damage from a torn write, with a write-ahead log of our own |
| [a-bad-block-costs-what-it-held](a-bad-block-costs-what-it-held.md) | Getting a bad block out of RocksDB without bringing back deleted rows, and the scrubber |
| [a-vote-log-and-checkpoints](a-vote-log-and-checkpoints.md) | One log for votes, restarts and catch-up, and rows that wait in memory |
| [fewer-keys](fewer-keys.md) | Cost goes by the key, so a small group is one value |
| [disk-space](disk-space.md) | Staying under twice the live data |
| [a-stall-every-five-seconds](a-stall-every-five-seconds.md) | Where a commit's p99 came from |

## The network and the client port

| | |
|---|---|
| [links](links.md) | Noticing a dead node, and reconnecting |
| [a-storm-of-handshakes](a-storm-of-handshakes.md) | Why a slow node among a thousand never caught up |
| [lossy-links](lossy-links.md) | Sending copies instead of waiting for TCP |
| [client-port](client-port.md) | gRPC straight on `h2`, and hostile connections |
| [hostile-connections](hostile-connections.md) | Connections pay for their time with good calls |
| [a-paused-task-holds-nothing-shared](a-paused-task-holds-nothing-shared.md) | Slowing a hostile connection also slowed whoever waited for what it held |
| [tokens](tokens.md) | Revoking a token without a majority |
| [tokens-need-a-lease](tokens-need-a-lease.md) | Three ways in which a revoked token lived on, and the one rule that ends them |
| [a-stamp-needs-a-majority](a-stamp-needs-a-majority.md) | One fast clock closed a group for a year |
| [aborted-means-in-every-group](aborted-means-in-every-group.md) | A transaction that committed after `ABORTED`, and fair shares of open transactions |
| [trusting-what-arrives](trusting-what-arrives.md) | Checksums on frames, host names, authorities, and names on a terminal |
| [metrics-and-console](metrics-and-console.md) | What is measured, and what a request pays for it |

## CPU and overload

| | |
|---|---|
| [baseline](baseline.md) | The first full run, which later figures are compared with |
| [workers](workers.md) | One thread for each core, and why a worker rests between turns |
| [one-admission-control](one-admission-control.md) | One table in place of eleven limiters, and a backlog that prolonged an overload |
| [where-the-cpu-goes](where-the-cpu-goes.md) | A flat profile, and what did not help |
| [one-thread-until-it-is-busy](one-thread-until-it-is-busy.md) | Waking fewer threads |
| [requests-are-not-decoded](requests-are-not-decoded.md) | Checking and editing protobuf in its encoded form, with a quarter of the allocations |
| [what-is-left-of-the-cpu](what-is-left-of-the-cpu.md) | Fewer packets, cheaper cold reads, and why there is no vote log |
| [the-protocols-cpu](the-protocols-cpu.md) | Half the instructions for a vote and a read, and fewer pings when idle |
| [what-virtual-machines-charge-for](what-virtual-machines-charge-for.md) | Why the same load costs more on them |
| [overload](overload.md) | The first design of admission, partly replaced |
| [the-queue-that-nobody-saw](the-queue-that-nobody-saw.md) | Why overload outlasted its cause |
| [large-requests-give-way](large-requests-give-way.md) | A flood of megabytes took small writes down with it |
| [expensive-reads](expensive-reads.md) | Budgets for reads, and what one project may take of a node |
| [a-slow-node-that-never-recovered](a-slow-node-that-never-recovered.md) | A collapse that only real machines showed |
| [the-slowest-of-sixty](the-slowest-of-sixty.md) | One bad machine set the rate of the whole cluster |

## Testing and measuring

| | |
|---|---|
| [making-the-simulator-bite](making-the-simulator-bite.md) | Switching off each safety rule, to see if a seed fails |
| [bugs-the-simulator-found](bugs-the-simulator-found.md) | And one that it missed |
| [independent-check](independent-check.md) | Judging millions of operations from clients' records alone |
| [faults-that-the-check-lacked](faults-that-the-check-lacked.md) | How our checks missed thirty faults of disks, identity, clocks and tokens |
| [hostile-clients](hostile-clients.md) | How our checks missed fourteen faults that need only a request, and what they send now |
| [checking-the-rebuilt-node](checking-the-rebuilt-node.md) | The check with workers that vary, two faults that it and a review of the tests found, and a wrong guess |
| [do-the-process-tests-bite](do-the-process-tests-bite.md) | Planted bugs against the tests of real processes |
| [crashing-the-real-store](crashing-the-real-store.md) | Images of a power cut before every sync, forty planted bugs, and four real ones |
| [fuzzing](fuzzing.md) | What spoiled messages did to a node |
| [bugs-found-by-review](bugs-found-by-review.md) | What reading found: all of it about sizes |
| [the-review-of-the-fixes](the-review-of-the-fixes.md) | What independent reviews found in the fixes for the outside audit, and in their tests |
| [wan-emulator](wan-emulator.md) | Five regions on one machine, without root |
| [a-load-generator-that-can-be-believed](a-load-generator-that-can-be-believed.md) | Pacing, checking every answer, and how it misled us |
| [measuring-what-flatters-a-store](measuring-what-flatters-a-store.md) | Full mailboxes beyond memory, two commits under one generator, and a first attempt at a cheap generator |
| [the-new-node-on-virtual-machines](the-new-node-on-virtual-machines.md) | Why workers and the vote log saved no CPU there, and why catching up is slow |
| [a-cheaper-load-generator](a-cheaper-load-generator.md) | Why the load generator has an HTTP/2 client of its own, and what that saves |
