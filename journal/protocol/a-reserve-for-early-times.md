# A reserve for times that are closed early

## The problem

A query without an ancestor must keep an absent region's old proposals from applying after it has missed them. It closed the present time for that, which bars only entries with a lower floor.
A clock that is up to two minutes fast can have a later time closed, and the entries of the next two minutes then have a floor that is above the present ([bug 3092](../bugs/bug-3092-a-failed-write-applies-after-a-query-has-missed-it.md)).
With one clock 110 s fast in three regions, all 32 failed commits of a test applied after a query had missed them.

The query needs a bound on the absent region's floor. The floors of a majority are not such a bound. If two regions are cut off together, one can raise the other's floor, and the remaining three never hear of it.

## The options

Only the last was built. The costs of the others are reasoned, and not measured.

| Option | Verdict |
|---|---|
| Bar two minutes above the clock | A replica's own floor is the highest of its bars, so each outage would put all versions two minutes ahead |
| A bar that names ballots | It needs another census, and another format |
| Close above the floors of a majority, and do nothing else | It needs no format, but misses the case above. It is kept as a part of the answer |
| A leader proposes nothing until a majority has its floor | Each close would stall a shard's writes for up to a round trip, and a stream of closes could starve them |
| A leader goes on with its old floor until a majority has the new one | Each replica must tell every other, and bars, recoveries and campaigns must tell two floors apart |
| Reserve every time before it is closed | Each close on demand gains a round trip to a majority, which is 40 to 95 ms |
| Keep a reserve ahead of the clock, and renew it with the closes in the background | Those come every 5 s, so the first query of an outage would put versions about 5 s ahead |
| The same, renewed every second | It costs a sync and messages each second in every shard, unless one number serves a whole link. That belongs with floors that ride on pongs |
| **Reserve only a time that is ahead of the date** | A cluster with right clocks pays nothing while all regions are present |

## The choice

Every floor begins as a time that some replica asks to close, so the rule has one place: `close_to_fence`. The date is what a majority of the regions' clocks has passed, so a minority of fast clocks cannot raise it.
A floor is therefore either at most half a second beyond the true time at which it was set, or covered by a reserve in every majority. A query counts from three seconds after a write's last moment, and accepts a close that is two seconds old.
That leaves one second, of which the closer's allowance takes half, and the tolerated error of the query's clock the other half.

A peer answers with the higher of its reserve and its floor. That covers the floors from before the upgrade, and most cases in which the query's own clock is slow.

The query closes one microsecond above the bound, which raises the bound. So the bound is kept for two seconds, or each query would take a census of its own. Each shard closes its own bound, so that one shard in the future takes no others there.

## The cost

While a region is absent, one query in two seconds takes one more round trip to a majority. A close at a node whose clock is over half a second fast takes one too, with a sync. We have not timed either.

## The tests

The scripts `times/a_query_bars_a_floor_that_only_absent_regions_have` and `times/a_reserve_outlasts_a_lost_disk` each fail without their rule. Every simulated host is told the date.
In one seed of seven, all closes are far ahead of it, and each also asks for a bound, which must cover every floor that any running replica had when it was asked for.

Our first test on real processes passed without the fix. It closed the early time before its writes, which all got later versions. The query then probably made a cut at those versions, which barred the proposals by accident. The test now writes first.

## What remains

The query relies on its own clock for floors that follow the date. If most of the clocks that it hears are slow, it can miss a recent floor that only absent regions have.
Peers could answer with their own clocks too, but then one fast clock would move all versions ahead in each outage. A reserve for every time, renewed on the pongs, would end this case.
