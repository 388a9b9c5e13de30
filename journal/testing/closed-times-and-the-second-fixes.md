# Testing closed times, and the second fixes of version 13

*What independent tests found in each batch of fixes, and the runs that failed.*

| Part | New bugs | Of those, caused by a fix of this batch |
|---|---|---|
| [A record of `91b13ed6`](an-independent-record-of-the-first-fixes.md) | 4700, 4701 | |
| Reads and clients of `91b13ed6` | 4730 to 4736 | |
| Its imports and commands | 4760 to 4763 | |
| Closed times | 4820 to 4825 | 4820 to 4825 |
| The fixes of backups and repairs | 4850 to 4853 | 4850 to 4853 |
| The fixes of gateways and of load | 4880 to 4882 | 4880 to 4882 |
| The fixes of reads and of mail | 4900 to 4903 | 4900 to 4902 |
| The upgrade, and the fixes of the bugs above | 4920 | 4920 |

The fix of 4597 has had no independent test, and that of 4920 was only read. Those of 4231, 4850 to 4853, 4880 to 4882, 4900 and 4901 were tried with their own scripts alone.

A cluster of the real `729cc945` was upgraded under a checked load, rolled back, upgraded again and made final, at `06884599` and at `436bbaf1`. Both runs passed.

## Tests that became weaker

An independent review of the changed tests found five.

| Test | What became of it |
|---|---|
| `await_stamps` let any version pass under slow clocks | It bounds the version again |
| That of a failing store after a wrong date checked only the lag | It now mends the store, and compares a restore with an export |
| `a_snapshot_query_without_an_ancestor_does_not_go_backwards` passes if the neighbour refuses every query | **Still weaker.** The refusal is known issue 4604 |
| No test requires that a long read beside a spare thread is answered in time (bug 1020) | It has [one](../bugs/bug-1020-a-long-read-runs-out-of-time-in-its-check.md) since |
| The tests of bug 4216 make one cut that depends on timing, where there were 20 exact ones | They now restore the backup as it was after every file, with at least 20 cuts |

## Runs that failed

| Run | Why |
|---|---|
| `quorate-check`, seed 941570317 | The judge's new rule overlooked a rival of an aborted transaction |
| `quorate-check`, seeds 933572914, 121908675 and 30427185 | Bugs 4593 and 4594 |
| `quorate-check`, seed 227074995 | Bug 4601 |
| The simulator, seed 11819 | Bug 4591 |
| The simulator, 90 of 3,226 seeds, before its oracle excused an entry that is proposed again | Known issue 4590 |
| A test of narrow links | Bug 4596 |
| A test of leases under a wrong date | Bug 4823 |
| `a_node_refuses_javas_copy_of_a_commit_that_it_had_not_answered` | The test did not wait for the majority |
| Two seeds of the backup's test under faults, together on four cores | Not traced. Its output was not kept, and 147 later runs passed, 120 of them with up to eleven at once on two cores |
| CI at `c38f9bc2` | The list of stored types lacked a field that is not encoded. A test of salvages met bug 4597. The definitions for Python lacked three new fields |
| CI at `2ddb8ad6` | The test of what is left of bug 3071 did not fail as expected. It shows that only in some runs, and now requires only that the export fails |
| CI at `d5fa1f96`: `quorate-check`, seed 524301697 | A gap in the backup. Bug 3502 is open again |
