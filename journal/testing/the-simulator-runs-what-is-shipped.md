# The simulator runs what is shipped

## The problem

Each setting that was added to the protocol had been left off in the simulator's scripts, so that their recordings stayed as they were. In the end 352 of 353 scripts were recorded without closed times.
Scripts, and eight seeds in nine, also trusted their own clocks, which the product does not. Scripts pinged twice as often as an idle node, and never compared groups before fetching them.

## What changed

Scripts now use `Settings::default()` with one shard, and the switch for closed times is gone.

Only turning `trusts_own_clock` off would have made every read take a barrier, and no script would have tested a lease. The product's reads come through a gateway, whose stamps are 500 to 600 ms old.
So the simulator's reads carry a stamp of 550 ms. Two seeds in nine have direct callers instead, and one of those trusts its clocks. A seed that once found a bug is also run without closes and with trusted clocks, which is nearer to its first timing.

## What the recordings showed

Only 14 scripts changed.

| Scripts | What changed | What we did |
|---|---|---|
| 8 | The order of answers, a slot's number, the new leader or a time | They show the same claim, and were recorded again |
| 3 | The idle pings came at another moment, so the intended race did not happen | They ask for `idle_ping_factor=1` |
| `waiting_out_a_lease_is_no_stall` | Two reads timed out | It asks for the same. See below |
| 2 about full links and saturated regions | A read under a lease had to wait | They show both stamps. See below |

Three of these findings are about the product or its tests, and not about the recordings.

**A lease is of no use to a gateway once pings take longer than a stamp is old.** A grant counts only if its ping was sent after the stamp's reading. With a queue of half a second, a node keeps its leases, as those two scripts claimed.
But a read with the usual stamp takes a barrier, through the same queue. A stamp of one second is answered at once. The age of stamps could follow the round trip, which has not been tried.

**The script about waiting out a lease passed by its timing.** It has leases of 1 s and a time limit of 1.5 s. With its pause varied seven ways, two reads timed out in 2 runs with the frequent pings, and in 6 with the shipped ones. That was not traced.

**The test of bug 483 did not show it with the shipped settings.** With closed times, a lone write gets through beside the copying replica. A stream of writes still fails, so the test now makes ten.

One rule, `StandstillEndsLeases`, lost its witness, because a stamp shows the standstill too. Its script now has direct reads at a node that trusts its clock.
