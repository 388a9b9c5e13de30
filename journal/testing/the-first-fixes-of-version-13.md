# Testing the first fixes of version 13

*What independent tests found in each batch of fixes, and the runs that failed.*

| Part | New bugs | Of those, caused by a fix |
|---|---|---|
| The core, the clients and the operator's tools of `729cc945` | 4000 to 4007, 4050 to 4057, 4100 to 4112 | |
| The fixes of gateways | 4170 to 4175 | 4172, 4173, 4174 |
| The fixes of recovery | 4190 to 4195 | 4191, 4193, 4194 |
| The fixes of backups | 4210 to 4217 | 4214 |
| The fixes of queries without an ancestor, and of queues | 4230 to 4233 | 4230 |
| The fixes of reads and commands | 4250 | 4250 |
| The fixes of the mail server | 4270 to 4278 | 4271, 4272, 4273, 4277 |
| The upgrade, and most fixes of the bugs above | 4560 | 4560 |

The fixes of 4250 and of 4270 to 4277 have had no independent test. That of 1400 was only read.

Six clusters of the real `729cc945`, with gateways and a backup, were upgraded one node at a time under a checked load, rolled back, upgraded again and made final.
Nothing was lost, and no group stopped. They had no TLS, tokens or S3. No test of the project runs both releases.

## Runs that failed

| Run | Why |
|---|---|
| `TestACorrectStorePasses` | The judge had become stricter about the words of a doubt, and the stand-in had others |
| Two tests of backups and two of repairs, in one moment | The virtual machine was paused, and its clock jumped by about 100 s |
| `known_issue_2533_*` no longer failed | Its race needs a read under a lease, which a direct call no longer gets. It now reads through a gateway |
| `quorate-check`, seeds 789194886 and 334000309 | A gap in the backup, each after two lost disks beside a move (bug 3502) |
| `quorate-check`, seed 984742546 | Bug 4501 |
| `quorate-check`, seed 447252212, on four busy cores | Three expensive requests delayed others. It was not traced |
| Two tests of forks and of snapshot reads, twice each, on a machine with three times its load | Not traced. The first ran in memory, which it must not. Both passed in the whole suite |
