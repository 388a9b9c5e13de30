# Testing the offset of versions, and four fixes

*Restored clusters kept their promises. Three bugs and a gap in the documents concerned wrong clocks, and one test of the suite failed.*

2027-01-10. An independent test read [the offset](../protocol/an-offset-for-versions.md) and the fixes of 5702, 5640, 6400 and 4600, and then tried them on real processes. The machine was overloaded, so nothing was timed.

## What it found

| What happened | Now |
|---|---|
| A slow clock passed for a correction, and a `read_time` then showed a later write ([5940](../bugs/bug-5940-a-slow-clock-passes-for-a-correction.md)) | Fixed, except after a recent, long stop |
| A wrong date that lasts for longer than it is ahead raises no offset, which no document said ([5941](../bugs/bug-5941-a-lasting-wrong-date-is-not-absorbed.md)) | Listed |
| A date that was put right in two steps froze all stamps ([5942](../bugs/bug-5942-a-second-correction-freezes-the-stamps.md)) | Fixed |
| A node that had missed a rise stored update times three years ahead ([5943](../bugs/bug-5943-a-node-that-has-missed-a-rise.md)) | Listed |
| `docs/quorate_python.proto` lacked `version_to_time`, so a test of Python's client failed | Fixed |
| The check took versions for times, so it could not examine a restored cluster under load | It measures the offset first |

## What held

To run whole suites with an offset, a private build gave every new cluster the offsets of a restored one. That takes four lines in `Plan::seal`.

| Run | Result |
|---|---|
| All 154 `api` tests, with an offset | Passed |
| 71 process tests of exports, followers, queues, scans, transactions over several groups, watches, cuts, gateways' order and lost groups, with an offset | 68 passed. Two failed because they compare a version with a clock themselves, and a limit on the run cut the last one short |
| Go's, Node's and Python's client tests through gateways, with an offset | Passed, but for the proto above |
| 40 process tests of clocks and dates, after the fix of 5940 and 5942 | Passed |
| The check on five restored regions for 90 s, with ceilings, pushed floors and `Finish`. It had kills, pauses, dark and slow regions, cuts, a wrong clock, standstills and killed gateways | Passed, with 41,338 operations and both of its own restores, which are second ones |
| The check with `--direct --secure` and without `--repeatable-commits`, on three new regions | Passed |
| By hand on a restored node: times before and after the restore, preconditions by update time, request times, a commit over two groups, exports, an erasure, `verify`, `erasures`, `restore --group` from both backups, and a second restore to a time | Each time was true, and each older time was answered rightly or refused |
| Go's real library, whose second request of a lookup went to another gateway (4600) | It carried its note. A transaction before its second or third request gave `ABORTED` |

## Suspicions that came to nothing

- **A rise might let a backup's history expire.** Retention also counts the running time.
- **Ruby's lookup might still take three replies** (5640), since a node also defers keys when it is short of time or memory. It can. But the port's trial request has by then read those keys in the transaction, so the commit checks them. Only a read-only transaction could then see a later state. This was read, and not provoked.
- **Projections without an ancestor carry a version as their time.** No reply shows that time.

## The tests that were changed

| Test | Verdict |
|---|---|
| Those that now use a date 190 years ahead | They reach the same fallbacks, and new tests have the dates that an offset absorbs |
| `stamps_follow_clocks_that_most_regions_put_right_without_a_restart` | It still has both errors. A slow clock after a rise now freezes the stamps, as documented. That was seen by hand, and only a unit test has it |
| Ruby's lookup (5640) | It is stricter, since it refuses earlier. Other unexamined libraries have lost the old guard, but only Ruby's is known to leave its transaction |
| The retry at another gateway (6400) | Ruby's case became Python's because the behaviour changed, as documented, and a new case has Ruby's |
| The console's catching up | It asserts the same, but of a restarted node. No test of the console has a region that only comes back from the dark |
| The heartbeat after a pause (4734) | It is as strict as before. It now always uses all of its patience |

## What was not tried

The fix of 5702 was only read, and met its own test and the check's standstills. Nobody ran the clients of Java and Ruby or the mail example with an offset, an import, a restore to a time that has come twice, a mixed cluster, or the log's retention by age across a rise. The update times of `__entity_group__` and `__deleted__` are still their versions, as documented.
