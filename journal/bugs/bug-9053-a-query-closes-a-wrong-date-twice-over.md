# Bug 9053: a node that has missed a correction moves all times to the wrong date

**Who found it.** An independent test of the core protocol. All clocks were a day fast for three seconds. One node was paused while they were put right, and got a query without an ancestor as it woke. All later update times were a day ahead, and an export at the present time lacked those writes.

**The cause.** The node adopted the new offset before its peers had corrected its clock, so its stamp had the error twice. The query closed that time in every shard. A second rise should have followed, but only commits stored the date that they used. Five functions returned a stamp as a bare number, and only one of them stored it.

**The fix.** There are two parts.

A `Stamp` is now a type that carries its offset. Only `Horizon::stamp` makes one, and only up to the date that the node has stored. A node calls that in one place, `Stamper::make_stamp`. Commits, couriers, the feed, queries, the closes in the background, pushed floors, changes of the map and the backup's rounds all take their time from one. `stamp_to_use` also used to return a later stamp than it had stored.

That alone would bring a second rise, with wrong update times until then. So a node that adopts a higher offset, while its clock is over two minutes past that rise, makes no stamp until it has asked a majority again. Those answers correct its clock.

| Option | Verdict |
|---|---|
| Doubt the clock after every rise | Each correction would take up to a second longer, although nearly all nodes have followed it by then |
| A running cluster follows no leap forwards | It takes out the commonest way in, and none of the causes. A cluster that was paused as a whole, or started with slow clocks, would keep slow times until all nodes were restarted, and an export at the present time would be refused as lying in the future. We kept the branch |
| A single node stores the dates of its own closes too | Each start under a wrong date would raise the offset. It still counts only those of clients' calls |

**The cost.** A node that comes back long after a rise waits for one more round of gossip. A commit's stamp reads two more atomic numbers. Neither was timed.

**Where it shows.** At version 15 a rise waits 11 s for the paused node, which then wakes too late for this. The first case therefore needs a cluster at version 14. There it fails without the fix and passes with it, as an independent test has shown.

**The test** is `times_are_true_after_a_rise_whatever_nodes_have_missed`, which runs five real stampers through pauses and cuts at a rise. It fails when either half is taken out, as `that_simulation_catches_each_planted_mistake` shows.
