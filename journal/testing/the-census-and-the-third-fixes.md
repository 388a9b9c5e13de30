# Testing the census, and the third fixes of version 13

*What independent tests found, what they did not reach, and the runs that failed.*

| Part | New bugs | Of those, caused by a fix |
|---|---|---|
| [A record of `d8a6ed7f`](an-independent-record-of-closed-times.md) | 4940, 4941 | |
| Its tools for operators | 4970 to 4973, 5200 | 4971 |
| Its clients | 5000 to 5005 | 5003 |
| [The older scripts](the-older-scripts-on-version-13.md) | | |
| The census | 5130 to 5132 | All |
| The fixes of cursors, backups and memory | 5210 to 5212 | All |

Five records with the census had 580 faults and 63,058 acknowledged commits. A stress of its own changed the majority 35 times, and campaigns dropped 124 votes. Nothing was lost, and no closed time gained a write.

Clusters of the real `729cc945` with TLS, tokens and a backup on SeaweedFS were twice upgraded to `d8a6ed7f` under load, rolled back, upgraded again and made final. Nothing was lost. At `956e7f3b` that was repeated without load or a backup.

## Fixes that have had little independent testing

Those of 2551, 2700, 3071, 3857, 3859, 4231, 4603, 4825, 4941, 4970 to 4972, 5004, 5090, 5110 and 5130 to 5132 were at most read. The mail server's ledgers met no faults, and no sessions at once. Those of 5201 and 5212 have only their own tests.

## Tests that became weaker

An independent review found these. Six scripts of `times/` allow longer closes, and two have lost their bound. The shaken scripts no longer cover version 12's campaigns. The counter's upgrade now requires a recovery (4195), and the test of joining gives its order to a member (3060). That of bug 4825 has another workload.
It also found that two thirds of the random seeds run with `closes_times` off.

Those of closed times have been mended since:

- **A script's `close` prints two times.** The first is for a read of one group, which is all that a close did before the census. It has its old bound in each script, except that one close beside three cut links takes 600 ms in place of 500. We have not traced that.
  The second includes the census, whose takers must each close the time and then answer. That adds 100 to 300 ms, or 1 s behind the slow link.
- **Every script is also played with `closes_times`,** and is shaken at both versions.
- **25 of 31 seeds close times,** in place of 10. The 15 new ones do so a third as often, and half the time as in the background, which no seed did before. Seeds that once found a bug run at both versions.
  Fresh seeds found nothing: 30,000 in five regions, 30,000 in three, 10,000 in seven, 5,000 in one, and 20,000 shaken scripts. CI draws none.
- **Bug 4825's first workload is a test again,** for eight rounds.

## Leads

[Later work](the-fourth-fixes-of-version-13.md) has made a numbered bug of each of these but the first, which is the cost of bug 4601's fix.

- A transaction that queries without an ancestor and writes took 615 ms at `d8a6ed7f` and at `5b5b04c9`, against 446 at `7543ba6f`. That is the cost of the fix of bug 4601.
- A record had 49 queries at a `read_time` that were told that no region has the state. Nine succeeded later. That fits bug 5230.
- Commits without an id took over 12 s at a node that had just rebooted. That was bug 5400.
- `cluster replace` once retired a group's only sound copy, while the others had bad blocks that nobody had found.
- `import` takes the last of two properties with one name (bug 5340).
- After a rollback and a new upgrade, `backup wait` omitted a gap that `verify` listed (bug 5342).
- A store's secret stays in the vote logs after `backup stop`, until they are trimmed (bug 5343).
- An export's bookmark does not record `--no-wait` or `--group-by-group` (bug 5341).
- With three regions and a cut link, `status` may say "Healthy".
- By reading, Java's own cancellation over gRPC gets its equal commits refused for two minutes. That is bug 5401.

## Runs that failed

| Run | Why |
|---|---|
| `quorate-check`, seeds 94871803 and 777135728 of bug 3064, at `d8a6ed7f` on four busy cores | Refused commits, two needless `ABORTED`, and too little progress. Not traced. Neither had that bug's refusal |
| `quorate-check`, seed 524301697, on three busy cores | Refused commits and one needless `ABORTED`, but no gap. Not traced |
| `quorate-check` with the census, on four cores that tests shared | Delays, needless `ABORTED`, one rollback, and a record that could not be judged. Not traced |
| `bench rejoin` on four cores | It failed more operations than `729cc945` did, but not when both ran side by side. See bug 3069 |
| A test of compactions beside bad tables | It timed out once on a very busy machine. Not traced |
| The mail server's test of a salvage | Since the fix of bug 3084, its set-up lost nothing |
| The recorder's upgrade with the census | The recorder itself crashed at its start |
| CI at `5b5b04c9` | The fuzzers did not compile |
| Go's `TestNoUpdateIsLost`, beside all process tests | A large commit was refused for its share of the processor (`upload/quota`) |
| `quorate-check` with three regions and slow links | Bug 5170 |
| CI at `e9c01ebc` | Bug 5201, and three tests of the simulator that the attempt at bug 3116 broke |
