# The checks before version 14 was frozen

*The check now counts its excuses, version 14 has fixtures, a cluster of the real `b299f29f` was upgraded and restored, and four new fuzzers found nothing. The Dockerfile could not have been built, and a seed of bug 3064 failed on starved cores.*

All runs shared 16 cores with compilers, at a load average of 70 to 160. So they say nothing about speed. Unless a section names other code, it is that of `8ca22a63`.

## The check's excuses

The excuses lay scattered over the judges, the clients and the faults, and a run that passed did not say how much it had let pass. `check/history/pardon.go` now lists all fifteen, and each run prints their counts.
We compared the check with that of `b299f29f`, line by line.

| Difference | What we did |
|---|---|
| **One excuse is new:** `ABORTED` for a `Rollback` whose provisional reads did not hold | It stays. The product gives that answer on purpose, since a program may act on reads that it ends with a `Rollback`. It needs `--provisional-reads`, the record must then have a rival in a calm spell, and the write must never apply |
| The check measured the offset of versions and accepted any, where the old one demanded that versions be times | A demo that was not restored must now have an offset of 0 |
| Libraries that repeat commits write directly only with `--repeatable-commits` | Nothing. Nodes refuse such commits, so this narrows the load and excuses no answer |

**Seed 94871803 of bug 3064** was started three times at 800 actions a second. It needs eight cores of its own, and never had them. **None of these runs shows that it passes.**

| Code | Load average | Result |
|---|---|---|
| `8ca22a63` | 110 to 160 | We stopped it after five minutes, within its first round. Its six nodes had a fifth of a core each, and each had logged overload 130 to 830 times |
| `2269d8a6` | About 100 | **Failed** after 209 s, with no wrong answer in the 81,932 operations that it had judged. It had 66 failed calls in a calm spell, 7 needless aborts and 17 cases of too little progress. Its findings name `commit/turn` 51 times. When workers logged overload, one turn of their loop took 27 ms at the median |
| `2269d8a6` | 120 to 140 | We had hoped for a quieter machine, and stopped it after four minutes, within its first round |

The failure looks like that of [bug 5860](../bugs/bug-5860-expensive-work-can-fill-the-cores.md), which was seen under the same starvation. We ran no older release beside it, so we cannot say whether that would have fared better.

## The fixtures

`tests/fixtures/14` was made at `4fc29607`, after the last change of anything stored. It has what 13 has, in the new formats, and one more cluster.

| Fixture | What is new in it |
|---|---|
| `log.lz4` | The earlier histories in format 6, some with an offset. Further ones have next numbers, remembered deletions, erasures, `Tidy`, the weight of a property, provisional reads without a version, `Finish` and `Inquire` |
| `cluster.tar.gz` | A cluster that was killed under load, with locks, queued messages, a stopped group, a bad block in a table, and an export |
| `restored.tar.gz` | A restored cluster, and so an offset. It has packed tables, an erased group, deletions, a paused policy with entries in the due lists, an index over all groups, weights, pinned shards, a feed's position, and its own backup, whose key has changed |
| `backup`, `encrypted-backup`, `commit-list` | Increments with zstd, and a later key |

**What no fixture holds:** a replica's reserve, and the map's notice of a rise. Both need wrong clocks at the moment of the kill. `schema.txt` guards the reserve's type, and the notice is one number that lapses after 30 s. Nor is any store caught in the middle of its conversion.

Version 14 is the first whose stored data ages, so we ran the tests of both clusters with the date 800 days later, and 400 days earlier. They passed at the later date, because a node forgets no deletion in its first ten minutes.
At the earlier date an export of one time was refused, as known issue 4603 describes, so the test now exports group by group.

A first log had three random histories where its predecessors have six. The test of stored indexes then had too few queries with results, and failed. The log now has six.

## The upgrade

`tests/upgrade.py` starts five nodes of the real `b299f29f` from `quorate cluster init`, with TLS, tokens, an encrypted backup, and gateways of both releases. It rolls two regions forward and back, and then all forward.
The upgrade must be refused while a node is old, and while the nodes lack `backup.key`. Afterwards the old release must refuse a data folder. Two old gateways serve to the end.
`quorate-check` judges its own load throughout. Four further writers may see no error at all, and the backup is restored to five times, at each of which it must have exactly their commits.

| Run | Result |
|---|---|
| 1 | **Failed.** One node still had a blob file 90 s after the upgrade. That was the unfinished one of bug 5841, which goes when the first pass ends, and compaction was getting about 1 MB a second. Without the load it went in 10 s. The documents promise no time for a conversion, so the script started its 90 s when the load ended, [until that was undone](the-last-check-of-version-14.md#changed-tests) |
| 2 | **Failed** by a fault of the check, which asked an outside cluster for its metrics without TLS. It found no wrong answer in 81,111 operations |
| 3 | The check passed. The first restore **failed**, with a clear error, because the script had not given the founders `backup.key` |
| 4 | Passed: 87,873 operations, and restores with exactly 398, 1,480, 3,556, 4,232 and 5,110 of the writers' entities |
| 5 | Passed on `4fc29607`, from which the fixtures were made |

These runs had `--rate 100`. The links have no delay, the backup is in a folder, and restarts are the only faults.

## The fuzzers

The managed export, a backup's increments, the feed's positions and the gateway's plain reads had no target, and now have one each. `stored` now starts from transactions of format 6 too, and `formats` from pages with zstd.
They were built with a stable compiler, as `fuzz/README.md` describes. Each ran for 200 s, and `calls` for 300.

| Target | Inputs | Target | Inputs |
|---|---|---|---|
| `backups` | 6,311,740 | `stored` | 293,073 |
| `calls` | 4,272,267 | `formats` | 171,009 |
| `imports` | 3,619,039 | `requests` | 87,331 |
| `positions` | 1,168,894 | `encodings` | 3,700,746 |
| `texts` | 4,090,644 | `http2` | 1,773,642 |
| `peers` | 10,929 | | |

None found a fault of the product. The first run of `calls` failed on its own assertion, which demanded that a `traceparent` of a later version be kept exactly. The standard says to read it as the first version.
`backups` has only the modules that parse an increment, since the whole crate links RocksDB. So it reads no tally, and rebuilds no group.

## A week's backup

`a_weeks_backup_of_a_mostly_idle_store_is_under_three_bases` had given no verdict within 200 s. We suspected work that grows with the number of files, but a profile after 20,000 rounds looked like one after 100,000.
The test is simply long. Each of its 151,200 rounds hands every file operation to another thread, and half of its time is the kernel's. With our crates at `opt-level` 1 it took 372 s of processor time and 737 s in all, and passed: a base had 147 MB, and the backup 264 MB at most.
Its number of rounds is what it tests, so it stays as it is, and now says how long it takes.

## The packages

| What | How it was run | Result |
|---|---|---|
| `scripts/dist` | Unchanged, with the real Maturin and Zig, but on a small program that executes a built `quorate`, and without training | It made the wheel, the archive and the Debian package |
| `tests/packages` | On those | Passed |
| The Debian package's scripts | `dpkg` installed it twice and removed it, in overlays of the system's folders | They worked. No systemd was running, so their calls of it were not made |
| The units | `systemd-analyze verify` | No complaint |
| The Dockerfile | Only read, since there was no Docker engine | [Bug 7020](../bugs/bug-7020-the-dockerfile-cannot-find-its-training-script.md) |

So nothing here shows that the real program still builds with Zig, or with a trained profile.
