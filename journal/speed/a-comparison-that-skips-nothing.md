# A comparison that skips nothing

*The search for a store's most takes every step, and MongoDB's sets must be steady before a step begins.*

**The problem.** [The last comparison](results-at-1380228e.md#the-comparison) gave us 50,000 reads a second, because a hint had taken its search from there straight to 180,000. MongoDB's five sets changed their primaries under load, and two runs ended because not every user could be written.

**Hints are gone.** They saved about a minute. The search now rises by a quarter until a rate has failed twice, and then by 7.5% from the last that passed. The table also says how late the generator was one step beyond the result, since it may be the limit. A run can be made in parts instead.

**MongoDB's setup had three faults of ours.**

| Fault | Now |
|---|---|
| The load began as soon as a primary took a write, while other members were still in their first sync and had no vote | Each step waits until all five vote, and the primary is at home |
| Elections came after 2 s, to help in the dark step. But that measures only the other regions' sets, and busy servers missed the time | They have MongoDB's default of 10 s |
| A user whose first write had failed went to the back of the queue, which the short later passes never reached | Each user is written until that succeeds, 25 at a time |

**That it is steady now is not shown.** In one try on six cores of a very busy machine, each set held one election, and kept its primary. With the third fix, all users were written. But 100 writes a second then took 8 s each, and 52 ms of CPU.
Five sets took 14 ms for a write before, so 300 a second use over half of their eight cores. If they are still unsteady on a quiet machine, lower that rate for all stores.
