# Bug 2553: the second starved holder keeps its calls

**Open.**

**How it showed.** With two nodes a region, two that hold the same shards were left 0.11 and 0.15 of the 0.3 cores that they used. The second kept its calls for 11 s, and 14 operations failed, with refusals in `commit/turn`. That is one run.

**The cause.** A gateway begins to cut its home's share only when calls wait three times as long there as at *every* other holder.

**Why it is open.** To a gateway, a second starved node looks like the first one's overloaded stand-in, and [stand-ins that gave their own users away](../network/waits-and-not-busy-time.md#trials) never came to rest.
A node could tell them apart, by the part of its calls that come from abroad. That has not been tried.

**The test** is `known_issue_2553_the_second_of_two_starved_holders_gives_groups_away_too`.
