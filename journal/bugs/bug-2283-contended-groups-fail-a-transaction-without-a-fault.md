# Bug 2283: contended groups fail a transaction without a fault

**Open.** The independent check's busy bank has three groups, and gets up to twice as many transactions as they take. In calm spells on full cores, a read-only transaction's lookup of all three got `UNAVAILABLE` after 4.3 s, at `960ccf74`.
So did a commit after 4.8 s, before the fix of bug 2280. The read seems to be tried again until its time is up. A conflict should get `ABORTED`.

No answer was wrong. Only [the check](../testing/checking-watches-queues-and-banks.md) shows it, and seldom.
