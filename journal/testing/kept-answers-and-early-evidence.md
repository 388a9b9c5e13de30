# Kept answers and early evidence

*An independent test of the new ways to a stale or wrong read found two: a kept answer outlived a repair, and a quick hash let two flipped bits pass.*

2027-01-10, on a machine that was busy with other tests.

## What was found

- [Bug 6911](../bugs/bug-6911-a-kept-answer-outlives-a-repair.md): a kept answer outlived a repair that left the digest as it was. We found it by asking what else makes the store drop its own kept listings.
- [Bug 6910](../bugs/bug-6910-two-flipped-bits-pass-a-quick-hash.md): two flipped bits could pass `seal::twice`.
- The test that a region takes its groups back gradually no longer showed that it takes all in the end, or reads the others under its lease. It does both again.

## What held

| What | How it was tried |
|---|---|
| Kept answers under faults | Five regions with two workers a node. Ten readers repeated the same lookups and queries through all gateways, beside writes to one group and to two. Nodes were paused, cut off, rebooted, stalled, killed and wiped. None of 25,059 reads was below a value that had been confirmed or seen |
| A mixed cluster | The same with three nodes and two gateways of `b299f29f`, for 10,827 reads. No call failed, and no old gateway complained of the longer pongs |
| Rights | The same key in two projects, namespaces and databases. Another project's token, none, and a revoked one, after the answer had been kept. Requests that name their project twice |
| Changes | A new index, an erasure and an expiry, each after the answer had been kept in every region |
| Bad input | 700 reads with one or two flipped bits gave the same answer or code with and without an unknown field, which sends a read the general way |
| `/map` and `/shard` | They need a loopback `Host`, as `/metrics` does, and no token. They show no data, and nothing of whether a group exists |
| Evidence on arrival | 5,500 fresh random runs of the simulator in three, five and seven regions, and 6,000 shaken scripts of late writes, recovery and leases |
| Stamping only when informed | Three regions of three nodes, beside `b299f29f`: with one region dark and a node of another dead, with 1.5 s of delay, and with 30% loss on the last majority. No commit was refused for its clock |

## What was only read

- `View::new` checks a cached record once. The second check followed at once on the same bytes, and whoever gives out rows checks again afterwards.
- `summary_beside` skips a comparison only if both heads begin with the same encoded list, whose end the encoding fixes.
- **Stamping now depends on every worker.** Both loops of gossip first ask all workers for their peers. So one worker that stands still for about four seconds would hold up the commits of the others, where it took thirty before. The demo has no fault for one thread. The loop that seeks news has since stopped waiting for the workers, which no test covers.
- A dead neighbour can leave a node uninformed for up to a second between two rounds of gossip. A commit waits for two, so it is late and not refused.
- The other edited tests are as strict as before. The read in `a_node_that_cannot_keep_up_stands_aside` has the same value sooner. The old script of bug 6102 still gives the same write and read, and differs only in that the far region is no longer well, which has a script of its own.

## Not tried

Kept answers across a restore or a salvage, a wrong index on real processes, and `ShortestTrip` beyond its unit tests and the simulator. No metric tells how many of the reads took the short way.
