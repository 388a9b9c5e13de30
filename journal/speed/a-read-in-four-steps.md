# A read in four steps

**The problem.** `read_own_group` had 160 lines, which asked again and again which of eight consistencies applied. The warm read put its two questions to the protocol in its own words. Cold data and flow control will both change that code.

**The change.** A `ReadPlan` is worked out once. The steps `wait`, `answer` and `confirm`, and the view between them, ask only the plan. The warm read takes its kept reply, its view and both questions from the same place. Behaviour is the same.

**What did not work out.** The warm read cannot simply call the steps in their order. It asks the protocol last, so that a read which turns out to be cold is not counted twice, and it asks both questions in one step of the driver. Its reasons for giving up also stay its own, since the general read has a remedy for each.

**A wrong guess** was that this would shorten the code. The function has about 50 lines now, but the plan, the names and their comments add about 150 in all.

**Speed.** `f758bf74` and `2cae8c47` ran in turn on 32 virtual AMD EPYC cores, with `quorate bench mail --writes 200 --reads 100000 --users 10000 --seconds 10 --warm-up 3 --partitions 2 --shards 16 --no-large-bodies`. The second commit also has the fix of bug 4600, so this change was not measured by itself.

| Microseconds of CPU for each operation | Before | After |
|---|---|---|
| Nodes | 29.2, 21.3, 24.1, 30.0 | 27.0, 21.9, 30.0, 29.6 |
| Gateways | 24.2, 18.7, 20.8, 24.0 | 22.9, 19.6, 24.5, 24.3 |
| The load generator, which is unchanged | 13.1, 8.9, 10.1, 14.2 | 12.1, 9.2, 13.5, 13.9 |

The host was busy, and all three rows move together. The nodes' median is 6% higher, which is inside the old range. In the only quiet pair, the second, the nodes and the generator both took 3% more, and the gateways 5%. So no loss was shown, but one of a few percent cannot be ruled out.
