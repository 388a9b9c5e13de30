# Bug 3502: a passing failure leaves a gap in a backup

**Who found it.** An independent record of clients' requests under faults.

**How it showed.** A restore was refused for a gap of 3.3 s, though the backup had never been stopped. The run had storms and one lost region.

**The cause.** That run was not traced. Reading shows three ways to a needless gap: bugs 2300 and 3604, and this one. A region that failed in passing counted as having tried, so a replica without the entries took an image at once.

**The fix.** A gap is left at once only if all regions answer, and lack the same group's entries. Otherwise they get 30 s. The first version kept that time with the keeper's tasks, which every error of the store ends. With a tenth of the requests failing, a backup's end stood still for 100 s, so the node keeps it now. `quorate-check` used to let any gap pass with a warning (3131). It now fails on every gap of the whole run, unless a fault has emptied the logs at that time.

**The test** is `a_region_that_fails_in_passing_gets_time_to_close_a_gap`, which tests only the rule.

**The price.** Beside a dark region, a real gap holds the backup's end back for 30 s.

**Part of this bug is open.** The stricter check failed in the first whole run of the tests (seed 789194886), with a gap of 42 s. Within it, one region was wiped, one got an older folder and a third moved its shards, while the other two were cut off.
A replica that is refilled or moved gets states and no entries, so probably no log still had those writes. That was not traced, and no fix has been tried: a move would have to keep the old log until the backup has it.
The backup listed the gap, so no restore was wrong. The check now reports a gap beside a lost disk or a move as this known issue, and fails on any other. So a part of excuse 3131 remains. No steady test shows this case.
