# Bug 2283: contended groups fail a transaction without a fault

**This bug is open.** It is fixed only in part. A read-only transaction over busy groups is still aborted again and again, and one entity that is written twice aborts every transaction that has queried its kind without an ancestor. One fix of the first was tried, and [gave wrong answers](bug-12000-a-cut-shows-a-transaction-a-later-commit-alone.md).
`known_issue_2283_a_read_only_transaction_gets_its_read_of_busy_groups` is expected to fail. It covers the first.

**How it showed.** The independent check's busy bank has three groups, and gets up to twice as many transactions as they take. In calm spells on full cores, a read-only transaction's lookup of all three got `UNAVAILABLE` after 4.3 s, at `960ccf74`.
So did a commit after 4.8 s, before the fix of bug 2280.

No answer was wrong. Only [the check](../testing/checking-watches-queues-and-banks.md) showed it, and seldom.

**The cause.** Rivals could use up a call's time in five loops, and only the one for Locks had a limit.

| Loop | Now |
|---|---|
| A read whose own groups change is made up to four times, and each time it waits for intents twice | It has the Locks' patience (`txn/spanning/patience.rs`): once it has met a rival and 3 s have passed, it gets `ABORTED` |
| A commit's check displaces one younger rival after another | The same |
| A read, or a query without an ancestor, settles an intent that it has waited for in vain, and then waits for the next | Its second attempt ignores later intents, as a first attempt does after its wait. They were not there when it began |
| The check of such a query does the same | It settles once, and then reports a conflict |

Turning `UNAVAILABLE` into `ABORTED` at the time limit would have been shorter, but would call a lost majority a conflict, and leave no time to make a commit's abort final.

**The test** is `a_read_that_rivals_spoil_is_made_again_only_while_there_is_time`. `every_sort_of_read_shows_a_commit_whose_home_has_died_before_it_could_resolve` covers the second attempts.

A read-only transaction whose entities are written without pause still never gets its read: 15 of 15 were aborted in [the trial of bug 2320](bug-2320-locks-starve-distant-locks-and-deliveries.md). It needs a `read_time`.
