# The last check of version 14

*No run lost a write or gave a new wrong answer. But both seeds of bug 3064 failed twice on refused calls, and the recorder has one finding that is not traced.*

2027-01-10. All runs are of `9c32794e`, built with `--release`. Later commits change only documents and two tests.

## `quorate-check`

Each run of the first two seeds had `--length 15m --rate 800 --keep-going`. The first pair had eight cores each, which they filled, while tests and compilers filled the other sixteen.
We repeated them once, to tell the machine from the product. That pair shared all 32 cores with the third seed, and the host took up to a tenth of the time, so it was not quiet either.

| Seed | Operations judged | Result |
|---|---|---|
| 777135728, with tokens | 737,174 | **Failed** after 12 minutes. One wide commit of an audit made no progress |
| The same again | 1,327,857 | **Failed.** One ordinary call was refused in a calm spell, for `background/requests` |
| 94871803, without tokens | 910,076 | **Failed.** In calm spells, 37 ordinary calls failed, 3 transactions were aborted needlessly, and one `Rollback` failed. One commit of an audit made no progress |
| The same again | 1,292,348 | **Failed.** Four ordinary calls failed in calm spells. The one that the check printed was refused for `background/requests` |
| 30062845, for 10 minutes at 400 a second, with provisional reads | 511,003 | Passed, with its feeds and two restores |

A run that fails stops before its feeds and restores are judged.
The first pair's worst minute was the one in which a compiler and the recorder started. **The second pair's refusals are the product's:** an ordinary project's query waited about two seconds for a thread beside another project's expensive ones, and was refused. That is [bug 5860](../bugs/bug-5860-expensive-work-can-fill-the-cores.md)'s kind, and no fix was tried after these runs.

Each run printed its excuses. The one that `b299f29f`'s check lacks, `ABORTED` for a `Rollback` after provisional reads, was used 68 times, all in the last row.

## The recorder

| Kind | Calls | Faults | Verdict |
|---|---|---|---|
| Swapped disks | 267,543 | 126 | Nothing is broken |
| A rolling upgrade from `b299f29f` | 320,061 | 106 | **Failed.** Beside known issues 135, 4602, 4604 and 5231, snapshot reads of one group were refused nine times without a majority |

The case that it printed is one group at one node, while three regions were dead. The node had answered for that group 0.7 s earlier. That fits the open bugs [505](../bugs/bug-505-a-restarted-node-refuses-a-snapshot-read.md) and 987, for which the judge has no label, but we did not trace it, and left the judge as it was.

## The upgrade and the whole suite

`make test` passed as one run in a fresh clone of `e4fe96c6`, in 39 minutes. With that build, `tests/upgrade.py` upgraded a cluster of the real `b299f29f` at its default rate, and restored the backup to five times. `make demo` and the README's example worked there too.

## The simulator and the fuzzers

All 200,000 fresh seeds passed. [The fuzzers](the-checks-before-version-14-was-frozen.md) ran on `8ca22a63`, and were not run again.

## The Rust tests on a busy machine

An earlier run of `b2f5a414`, lightly optimized and overloaded, passed 1,908 of 1,910 tests. One failure is [bug 7090](../bugs/bug-7090-a-chosen-copy-stops-again.md). In the other, a test's helper gave one order for a salvage where two were needed. It now repeats the order until no shard is lost.

## Changed tests

An independent reader checked the last changes of tests, and found two that were weaker.

- `tests/upgrade.py` had come to wait for the stores' conversion only after its load, because one run's had not ended after 90 s under load on a starved machine. That is undone: the 90 s begin at the upgrade again, under load. One run on a quiet machine passed at the default rate.
- The benchmark's read-back runs an aborted read-only transaction again, and does not report such aborts.
