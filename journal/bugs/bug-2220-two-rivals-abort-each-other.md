# Bug 2220: two rivals abort each other

**How it showed.** Once, on a loaded machine, both transactions that claimed one value in `a_query_keeps_a_value_unique` got `ABORTED`. No promise was broken. That run left no trace, so the cause was found by reading.

**The cause.** The older cancels the younger, and the younger waits for the older. But any wait for an intent ended after 900 ms by cancelling its holder, whose node might be dead.
The older needs up to six round trips before it lets go, which from the farthest region is that long without any load.

| Option | Verdict |
|---|---|
| Wait longer | It only moves the limit, and a dead node's locks last longer |
| The younger always gives up at once (wait-die) | Writes that have read nothing would be aborted whenever they met |
| **A check gives up at once** | The rival writes what was read, so waiting helps only if the rival fails |
| **A Lock that has waited in vain sends its primary's Lock again, and cancels the rival only if it has not been cancelled itself** | It needs no new step, and costs a round trip only after 900 ms |

**The test** is `of_two_rivals_the_older_commits_however_slow_it_is`.

**What remains.** Two that *write* each other's groups still both fail if the older's cancellation is on its way just when the younger has asked. Nobody can tell a node that is that slow from a dead one.
