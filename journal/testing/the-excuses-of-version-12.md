# The excuses of version 12

*A review of `729cc945` listed 19 places where the check or the simulator excused a fault, or a test was loosened, unsteady or never run. One is gone, seven are narrower, and eleven are still there.*

This account comes from reading the code at `4869f60d` against `729cc945`. No test was run for it.

## The check and the simulator

| | What it was | Verdict | Evidence |
|---|---|---|---|
| 3130 | Any `read_time` could be refused outside a calm spell. A read at a time could miss a commit that was under way | Narrowed | The second is gone: `judge/times.go` holds all reads of one time to one state (`5f714393`). The first is as wide as ever, in `judge/answers.go`. A narrower rule blamed a sound store, and was [undone](../bugs/bug-5170-the-check-blames-a-read-time-that-the-log-no-longer-covers.md) |
| 3131 | A gap in the backup was only a warning. A run that had failed restored nothing | Narrowed | A gap fails the run unless it overlaps a fault that emptied logs, give or take 1 s (`demo/backup.go`). After any `clock` or `standstill` fault that slack is two minutes, which is longer than either of CI's runs. A gap that overlaps is excused at any length. A failed run still restores nothing (`run.go`) |
| 3132 | No `ABORTED` of an ordinary client was questioned | Narrowed | In a calm spell each needs a rival in the record (`judge/rivals.go`). For a read, any overlapping write of its group or bank will do. Under faults every `ABORTED` passes. A long current query beside a write may still abort, and now also if it has a limit (`hostile/expensive.go`) |
| 3133 | The check's libraries held back three kinds of copy of a commit. Java could be told any `UNKNOWN` | Narrowed | Copies are now sent after twice the time-out too. None is sent after a node's silence, or to a gateway that has lost its list (`client/library.go`), so the check cannot meet known issue 135. Java's `UNKNOWN` must say that the commit is in doubt, but nothing judges whether it had to be |
| 3134 | Under faults, a query without an ancestor could miss a write that applied later. Its reply's `read_time` was not judged | Gone | `judge/late.go` counts every successful read, those of read-write transactions too. `client/read.go` notes that time. Replies' times are judged only for reads of one reply, as for any other read |
| 3135 | The simulator excused stale reads and late writes after a frozen clock, and a bare majority's stopped or lost groups. With three regions it tried no recovery beside a broken one | Narrowed | Seeds with frozen clocks now excuse no stale read. They still excuse the order of writes, and widen the deadlines (`world/standstill.rs`). The other two are unchanged (`random/heal.rs`). The other eight seeds in nine, and the scripts, run with `trusts_own_clock`, which is not the product's default |
| 3139 | CI ran the check for 70 s at a rate of 400. Its only run with tokens had no calm spell, hostile client or gateway. The other run failed on busy cores | Still there | Both commands in the `Makefile` are unchanged, and one drill was added. Runs on busy cores [still fail](the-census-and-the-third-fixes.md#runs-that-failed), and were not traced |

## Tests and runs

| | What it was | Verdict | Evidence |
|---|---|---|---|
| 3077 | Four of the last six long runs of the check had failed, and the release had no whole run of CI | Still there | Their causes were worked on, but 1400 is still a known issue in part. The entries on the [first](the-first-fixes-of-version-13.md), [second](closed-times-and-the-second-fixes.md) and [third](the-census-and-the-third-fixes.md) fixes list further failed runs, several of them untraced. Runs on the final code came after this account |
| 3078 | At the peak of the benchmark, 50 generators ended their read-back early, so it did not show that nothing was lost | Still there | The peak was not run again. It needs many machines |
| 3079 | The independent scripts 257 and 270 needed another set-up, and were not run with it. 236 had failed once | Narrowed | All three [passed](the-older-scripts-on-version-13.md) at `6656141e`, the first two with that set-up. The one failure of 236 was never traced, and 256 now has untraced ones |
| 3080 | `a_cold_run_on_full_mailboxes_reports_its_conditions` failed once | Still there | Its file is unchanged, and the cause is unknown. The journal has no new failure |
| 3081 | No test of a crash during `restore-store`, or of an hour of real history. Docker, systemd and Kubernetes had never been run | Still there | None was added, and no run of those three is recorded |
| 3136 | `random_damage_never_gives_a_wrong_answer_and_is_always_repaired` was made to spare a table that has yet to be read back | Still there | Its file is unchanged |
| 3137 | Version 12's fixture need not have an unconfirmed slot, and its test forges the folders' identities | Still there | Both now hold for version 13's too (`tests/fixtures/13/make`, `pass_for_originals`). Version 12's is frozen by checksums. Real clusters of `729cc945` were upgraded in independent tests, but no test of the project does that |
| 3138 | Google's suites have 40 exceptions, and those of Node and Java are not in CI | Still there | `tests/clients/system` is unchanged, and `tests/clients/run` runs only Python's and Go's |
| 3140 | The tests of forks accept a refusal, use only stopped clusters' snapshots, and do not require that a map which was given up is refused. Three tests of HTTP/2 connections were removed, and nine cases of `h2spec` fail | Still there | `copies/forks.rs` has only gained tests. The tests of `crates/http2` and `api/holding.rs` have gained none. No new run of `h2spec` is recorded |
| 3141 | The causes of bugs 1083, 1600, 2120, 2220 and 2284 were inferred, with no trace of the failing run | Still there | Their entries are unchanged |
| 3142 | A set-up repeats a commit that timed out. `bench mail` spares messages that are still being sent. The simulator rolls three disks back only if something proves it. Bug 542's limit rose to 884 MiB. The cluster tests' audit waits out two refusals | Still there | All five: `api/expensive.rs`, `api/holding.rs`, `cluster/load.rs` and the mail benchmark are unchanged, and so is that rule in `world/faults.rs` |
| 3143 | The independent script 151 had failed once, 1405 needed a setting, and 320 and 1300 to 1306 were not run | Narrowed | 151 [passed](the-older-scripts-on-version-13.md) at `6656141e`. No later run of 320, 1300 to 1306 or 1405 is recorded. The default of `stop_notice_s` beyond loopback has since been given a test |

The check also lost an excuse that the list did not have: it no longer keeps its clients away from a node whose clock has stood still. It still lets that node honour a revoked token for 5 s.
