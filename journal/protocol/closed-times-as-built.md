# Closed times as built

*The rule that came of the design and its review, and where it differs from both.*

[The protocol's page](../../docs/protocol.md#10-closed-times-replicafloorsrs-groupbarredrs) has the rule.

| The review's plan | What was built | Why |
|---|---|---|
| A leader stamps with its clock and its floor | An entry carries only the floor, and each transaction keeps its own stamp | The protocol then needs no wall clock, and not even the cluster's version: a floor of zero has the old encoding. The price is that a barred leader loses every entry that was on its way, whatever its stamps |
| The stamp is a transaction of a new format | It is a field of the entry, under a third tag of its `Option` | Outcomes, budgets, forwarded entries and provisional reads need no exception |
| A floor, and a bar for each region | One number for each region. That of the own region is the floor | One merge, and one test: a region is closed by its own word, or by a majority's |
| A replica bars only what it finds unhealthy itself | It obeys the closer, who bars a region that no peer trusts, or after 0.5 s | With three cut links no node hears all, and no majority would bar anybody |
| Floors go to all peers | Only the closer is answered | 8 messages in place of 20 |
| A bar covers an entry's first ballot | It covers every request of that region. A leader insists if its campaign already knew the floor | That mends finding 9, a campaign beside the close, with no fence |
| One majority for a whole campaign | One for each slot | A pipeline's first slot may be chosen while its second is only the leader's |
| A read's fence loses its grace | A read at a closed time is a kind of its own, whose evidence is floors and not times | Current reads stay as they were, and the evidence is exact |

## What the simulator shows

A third of its seeds close times at random, at any node, with any clock. The oracle notes what each closer has heard of, and fails if a lower entry is executed later.
Of 30,000 seeds, 9,440 closed 246,285 times. No read of a group saw its time gain a write. One seed failed for bug 4591, in which closes play no part.
Each of the eight rules has a script that breaks the promise without it.

For a whole shard, the oracle excused an entry that a campaign has proposed again. Without that, 90 of 3,226 runs with closes failed. That is [bug 4590](../bugs/bug-4590-a-closed-time-can-gain-a-write-when-the-majority-changes.md). [A census](a-census-closes-a-shard.md) has since replaced the choice among majorities, and that excuse.
