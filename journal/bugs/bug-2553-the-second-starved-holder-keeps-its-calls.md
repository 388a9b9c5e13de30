# Bug 2553: the second starved holder keeps its calls

**How it showed.** With two nodes a region, two that hold the same shards were left 0.11 and 0.15 of the 0.3 cores that they used. The second kept its calls for 11 s, and 14 operations failed, with refusals in `commit/turn`. That is one run.

**The cause.** A gateway begins to cut its home's share only when calls wait three times as long there as at *every* other holder.

**The fix.** To a gateway, a second starved node looks like the first one's overloaded stand-in, and [stand-ins that gave their own users away](../network/waits-and-not-busy-time.md#trials) never came to rest.
But a stand-in is soon relieved. So a home also begins to give calls away once they have waited, for 1.5 s without a break, 50 ms more than three times as long as at all other holders but one.
Without those 50 ms, a stand-in with no room at all gave its own groups away in the model.

**The tests** are `the_second_of_two_starved_holders_gives_groups_away_too` and `a_stand_in_is_relieved_before_it_gives_its_own_groups_away`. Both are of a model. The run with real nodes has not been repeated.

**The cost.** Two slow nodes of five can now send their calls abroad at once, where each costs more.
