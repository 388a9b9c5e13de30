# What keeps a hot group from collapsing

*What one proposer, batches and many slots in flight are each worth.*

A shared calendar has 80 writers a second in five regions, and a slot takes 40 to 95 ms. Three things stand between that
and collapse: one proposer instead of five, many transactions in a slot, and many slots in flight. We took them away
one at a time. Each transaction reads the root, queries its own quarter of an hour and inserts an event, so none
conflicts with another.

![Goodput and p99 against offered load](hot-groups.svg)

Goodput a second / p99 of the whole transaction in ms. "Failed" means that more than 1% had not succeeded in 10 s.

| Offered a second | 5 | 20 | 80 | 300 | 1,000 | 2,500 | 5,000 | 10,000 |
|---|---|---|---|---|---|---|---|---|
| Duelling proposers | 3.0 / 5,216 | 3.2 / failed | 3.5 / failed | 3.3 / failed | 2.8 / failed | | | |
| A leader, one transaction a slot | 6.5 / 572 | 9.8 / failed | 9.8 / failed | 9.8 / failed | 7.5 / failed | 7.8 / failed | 8.0 / failed | 5.7 / failed |
| Batching | 6.5 / 309 | 18.5 / 265 | 74 / 262 | 288 / 290 | 1,012 / 266 | 2,507 / 271 | 4,936 / 1,749 | 4,155 / failed |
| Batching and pipelining (the default) | 5.0 / 233 | 24 / 358 | 81 / 375 | 298 / 235 | 1,003 / 240 | 2,471 / 280 | 4,996 / 355 | 9,336 / 2,687 |

One run of 6 s for each point, with Poisson arrivals (so 6.5 can come of 5 offered), on a busy shared machine. No answer
was wrong in any of them. Differences in p99 of under 100 ms mean little: on a quiet machine the default had 289 ms at
80 a second. `quorate bench hot --scenario sweep` makes the last three rows, with the settings `pipeline` and `batch`.
Here the last row was measured again by itself (`--scenario busy --rate R`, at 076d6f1), because other work had starved
it; the others are from about 6ba94bc.

The duel is not a setting, since nobody could want it. It is `pipeline=1`, `batch=1`, and one line changed in
`Group::route`: `campaign` in place of `self.route_to_leader(..).unwrap_or(campaign)`. Every seat then runs Prepare for
its own clients, and backs off at random when it is outbid.

- **Duelling gives three commits a second**, Megastore's "a few", and is already too slow at five.
- **A leader alone gives ten.** We had expected 25, one for each round trip from us-central. Our explanation, not
  checked: a group counts as hot only when it *applies* 32 transactions in 1.5 s, so this one never does, and its leader
  stays in eu-east, where the benchmark creates it and a slot takes 95 ms.
- **Batching is the step that matters**: 500 times the goodput. Its ceiling is 256 transactions a round trip.
- **Pipelining removes that ceiling**, and the wait for the slot ahead (a mean commit call of 86 ms against 107, at
  1,000 a second). At 80 a second it is not needed. At 5,000 it
  is the difference between a p99 of 0.36 s and 1.7 s.

Beyond its ceiling each design keeps most of its goodput, as the queue is bounded and the excess is shed.

None of this helps transactions that really conflict: see `turns-for-distant-regions.md`.
