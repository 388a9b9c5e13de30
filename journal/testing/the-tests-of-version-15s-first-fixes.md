# The independent tests beside version 15's first fixes

**The question.** Which bugs does the work since `8ca22a63` have, and which do the fixes of that release's bugs bring? Three tests looked at the core, the clients and the operator's tools. Each batch of fixes then went to a test that had no part in it. All shared a busy machine, so no time here is a measurement.

## What they found

| Subject | Bugs | New with the code under test |
|---|---|---|
| The core | 10001 to 10005 | 10001, 10003, and the worse half of 10004 |
| Clients, the feed and mail | 10100 to 10105 | 10104, which is 10003 |
| The operator's tools | 10200 to 10203 | All. 10203 is 10003 |
| The fixes of expiry, numbers, the feed and mail | 10800 to 10806 | 10802, 10803, 10805, and a part of 10800 |
| Those of room, erasure, the backup and the importer | 10850 to 10856 | All but 10852 |
| Those of repeated commits and deferred keys | 10900 to 10906 | 10901, 10902 and 10906 |
| Those of overload and of stamps | 10950, 10951 | None |
| The second fixes, but for those of the clients | 11000 to 11002 | 11001 and 11002 |
| The second fixes of the clients | 11200 to 11202 | 11200 and 11201 |

So a second reader found a new bug in every batch but one. Most of those were refusals that were too wide. The fix of 11200 has had no second reader, and those of 10950, 11000 and 11001 were only read.

## The records

Nine runs of an independent recorder, before the fixes, made 2,490,164 calls under 1,034 faults. None lost an acknowledged write, and none had a stale current read or a torn transaction. Three were starved of cores and failed on time-outs, which prove nothing. Of 249 promises, 153 held, 45 were broken, mostly by known bugs, 7 failed only in those three runs, and 44 were not exercised. Fifty-five real power cuts on ext4, some with full disks, lost nothing. The current read that once "fitted no state" did not recur, and is still unexplained.

Three runs with the fixes of overload and of stamps had 326 faults and 32,623 acknowledged commits. **One of them failed.** Two regions were dark together, one of those lost power or woke, and the other held 17 reads for 4.5 s where it should refuse them at once. That was not repeated or traced. The likely cause is `cut_off_from`, which the fixes did not change.

## Fifteen old scripts

These scripts of earlier tests could no longer set their scenes, so their set-ups were adapted, and their verdicts were left as they were. All fifteen pass, with their controls. A second reader compared them with the originals.

| Bugs | The new set-up | The reader's verdict |
|---|---|---|
| 6001, 6005, 6008, 3609, 3859, 3860, 322, 323, 332 | They damage tables in place of blob files | Accepted. 3609 and 3859 reach only the parts that were fixed |
| 6004, 6402, 3853, 3854 | The nodes get their own credentials | Accepted. 6004 still fails against `b299f29f` |
| 3450 | The stop comes after the first of eight commits | Weaker, but it cannot pass wrongly |
| 213 | The commit waits on a narrow link, and not in a queue | Weaker. It no longer shows that the token is checked after the queue, and it can pass by timing |

Only 6004 was run against a release that has its bug.

The script of bug 9053 passes at version 15 even without the fix, because a rise there waits for its notice. A copy that keeps the cluster at version 14 fails without the fix, and passes with it.

## Tests that could fail by chance

[Bug 9400](../bugs/bug-9400-a-test-depends-on-the-uptime.md) had failed a whole run of CI. The short runs of the check drew a new seed each time, so one commit could pass and then fail. They now have fixed seeds, and the soak still draws new ones. The tests of known issues stay in CI.

Two failures showed when the suite first ran on the merged fixes. The test of the schema lacked the fields that are not stored. And a waiting call's task had outgrown its size class, so 27,000 calls took 157 MiB where 128 are allowed. The task was made smaller, and they took 124 MiB. Its largest part still filled 3,760 bytes of a class of 4,096, and two `async fn`s each kept a second copy of the call, of 304 bytes. Without those, they take 114 MiB.

## Leads that nobody has followed

- After a node has restarted, a `Rollback` of its provisional transaction got `OK` through a gateway whose token does not ask for provisional reads. The node judges by the caller's token. It was seen once, and the reads were true.
- By reading, each frame of the log can wait 30 s for its claim if under 4 MiB are free and a reader holds a deleted table.
- By reading, a stop of the whole cluster counts as a leap for expiry, so one clock that falls back into it could hold expiry back.
- A single overloaded `quorate serve` refuses large commits with the limit `links`, although it has none.
- A copy waits for room even if its node's vote is needed, which could block deletes too.
- A restarted node with a fast clock may briefly hear only fast clocks, and then expire entities early.
- S3's error text reaches the logs and `backup status` unfiltered, even if it echoes a session token.
- An empty commit takes its `commit_time` from the gateway's clock.
- A single node seems to store a running time of 30 s as it starts, before its clock is confirmed.
- A start with a slow clock gives all segments of the log a new date.
- A node whose mount shows an exact copy of the backup can vouch for its own rounds.
- `serve` stops on a disk of 400 MB that is 85% full, as it does at `8ca22a63`.
- In a shard that has been salvaged, a mail folder cannot be opened while its ledger's versions lie in the future. That is the price of refusing such versions for bug 3055.
