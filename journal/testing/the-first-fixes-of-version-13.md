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

The fix of 4250 has had no independent test. Those of 1400 and of 4270 to 4277 were only read, which gave 4582 to 4584.
A review of the changed tests found that the check excuses more gaps than known issue 3502 describes (4580, open), and that a test had become weaker (4581, fixed).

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
| CI at `b8537db8` | Two findings of the linter in a Python test |

## What all the fixes cost

`quorate bench mail --writes 2000 --seconds 10` ran three times at each commit, in turn, on 32 idle cores. No write failed, and the CPU time rose by 2.8%. The rows of reads were not kept, and `bench hot` was not compared.

| A write, p50 and p99 in ms | `729cc945` | `b8537db8` |
|---|---|---|
| Through gateways | 73.2, 226 | 73.1, 225 |
| Direct | 137, 257 | 140, 258 |
