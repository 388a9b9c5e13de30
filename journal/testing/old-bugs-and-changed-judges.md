# Old bugs and changed judges, checked once more

*An independent test ran 112 scripts of earlier bugs against `8ca22a63`. No fixed bug is back, and two scripts show bugs that are listed as open. Six open bugs got a test that is expected to fail. Of five changes to judges and tests, two were too loose and were tightened.*

## The scripts

Each script ran once, four at a time, on 16 cores of a machine whose load average was 90 to 150. None ran out of time. Their controls were not run.

| Scripts | Bug not seen | Bug seen | Could not tell |
|---|---|---|---|
| 86 for the bugs of `729cc945` | 79 | 1 | 6 |
| 26 for the bugs of `b299f29f`: 6000 to 6008, 6250 to 6259 without the retired 6254, 6350, 6351, and 6400 to 6405 | 19 | 2 | 5 |

Twelve of those fourteen have a set-up that a documented change has outdated. A copy of each with another set-up, and the same verdict, did not see its bug.

| Scripts | Why the script no longer works | The copy |
|---|---|---|
| 3853 (which reported its bug), 3854, 6004, 6402 | They give S3 credentials only to the command. [Each node now has its own](../storage/the-backups-secrets.md) | It gives them to the nodes |
| 3609, 3859, 3860, 6001, 6005, 6008 | They damage a blob file, and a new store has none | It damages the table that holds the value. That block held several groups, so 3859 and 3860 no longer require exactly one to be lost. 3609 also deletes the old log |
| 3450 | It holds all answers back until eight large commits have applied. A gateway now [sends only on credit](../network/send-only-on-credit.md), and so sends only the first | It waits for the first. It passed three runs of three |
| 3453 | It waits until a gateway with a full file system is ready, which by the fix of bug 3461 it may never be. The counter was right each time | It does not wait. It passed three runs of three |

The copies were not run against the releases that had the bugs, so it is not shown that each would still catch its bug.

The other two show open bugs:

- **6256** is bug 2283. All 20 read-only transactions over three busy groups were aborted.
- **6257** is bug 4902. All three jobs were aborted after 3 of 80 entities.

6255 passes although bug 3068 is open. The log is now kept by age, so it still has the first write of that script's group. The bug's own test deletes the old log, and still fails.

After the last fixes of wrong answers, 19 scripts about retries, clocks, long reads and backups ran again, against `f783f6f0`. Three were the copies. None saw its bug.

## The open bugs that had no test

The manual named six. Comparing the list of known issues with the tests' names gave five more: 2222, 3055, 3066, 3083 and 3114. The first four had lost their tests when a part of each was fixed.

| Bug | What its new test does |
|---|---|
| 3092 | A leader begins a close after it has gone dark, and the other two regions restart with slow clocks. Failed commits then apply after a query has missed them. This had only been found by reading. The same steps with right clocks pass, as a test of their own |
| 4734 | A gateway is paused with its clocks for 30 s, and wakes cut off. It sends a heartbeat. This too had only been found by reading |
| 2222 | A backup has a write from a date that no offset absorbs. A new group then gets that date |
| 3055 | An original and its restore are both written three years later. The restore accepts the original's version |
| 3083 | It fills every limit of a node of 512 MiB with eight workers, and adds them up. They come to 572 MiB with the caches. With an eighth of the memory for caches in place of the manual's quarter, they fit, so this test only just shows the bug |
| 5860 | While commits wait for full cores, another project gets as many threads as on an idle node. That is the cause, and not the delay itself |

Four open bugs still have no such test. 3114 has the cause of 2552, whose test shows it. 3066's failures take minutes of load near saturation, as its entry says. What is left of 5943 takes a race, or a cut that the demo cannot make. The known cause of 6930 is mended and tested, and the rest has shown only on a large cluster.
The four tests on real processes showed their bugs in at least four runs of four, each time in the first round.

**A wrong guess.** The first test of 3092 showed nothing in seven rounds. By reading, its queries before the outage had made every region's floor follow the date, and a restart then raises a floor by half a second more. The test now waits until that has ended.

## The changed judges and tests

| Change | Verdict |
|---|---|
| The check accepts `ABORTED` from `Rollback` | **It was too loose.** It accepted that from any gateway with provisional reads, also for a read-only transaction or another gateway's. It now takes a read-write transaction at its own gateway. The rest is sound: the message must name the reads, the transaction must never apply, and in a calm spell it needs a rival. A run of 70 s under faults passed, with nine such answers |
| The recorder accepts the same | **It was too loose.** It accepted any message, and a transaction that had been rolled back before. It now accepts neither, and has two more corruptions for that. A run of 311,518 calls had nine such answers, and none was rejected |
| The recorder's probe wants statistics answered | It is as strict as before, and follows the manual. Like the old probe, it looks only at the code of the answer |
| `make test-planted-bugs` follows no feed | It is as strict as before the feed existed. The check judges a feed only after all else has passed, so a feed could not have caught those four bugs sooner, and could not hide them |
| `a_commit_that_may_have_reached_its_home_is_not_refused_as_a_new_call` forces no refusal | The queue that it filled has gone. One refusal is left on that path, for want of room, and no test met it. The tests of full disks now send an applied commit again to another node, and require its success. Without the guard, that commit is told that it did nothing |
| Bug 732's test has commits of 3,000 bytes | It is as strict as in `b299f29f`, where those commits held no bytes at all, and it asserts the same counts. Larger commits meet the limit of bug 6610 first, which has its own test |

**What neither judge checks** is the other half of promise 10: that a `Rollback` does get `ABORTED` if its provisional reads did not hold. Both would accept a gateway that always answered success. Only a test in `api/provisional.rs` covers that, without faults. The recorder also asks for no rival.

The recorder's run was on the same busy machine, and failed for slow answers only. Six of its 113 corruptions are about `Rollback`, and all six were caught. Of the others only the first two were tried, and the second was reported under another promise than it asks for. That was not traced.
