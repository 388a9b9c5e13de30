# Checking watches, queues and banks

*An independent review of `1b74fad2` to `e377e48b`: 36 runs of the check, of which 14 failed, one with a stale read.*

## What the check has gained

| Client | What it does | What is judged |
|---|---|---|
| `mirrors` | One client writes and deletes. One watches, from node to node, over gRPC and HTTP. One asks what has changed since any version that it has seen | The first message is current, and later ones lag by 30 s at most. Versions rise, belong to commits, and are shown by later reads. Changes and deletions are exactly the model's |
| `queues` | It sends messages, hangs up on some commits and rolls them back, and deletes what has arrived | A message arrives exactly if its commit applies, once and in order. A healthy majority delivers it within 30 s |

Three in ten of their commits span groups. Each judge has a test with wrong records, but no bug has been planted in a store for them. `coverage.tsv` names what they leave out.

## All runs

Storms lasted 15 s, at 600 actions a second, beside compilers and other tests. "Calm" counts the groups in which an ordinary call failed with no fault active. Only the shortest case of each run was read.

| Build, cores, length | Flags | Seed | Operations | Result |
|---|---|---|---|---|
| `d5d2e49c`, 4, 2 min | | 416044654 | 137,373 | Passed |
| | `--secure --direct` | 630673979 | 32,081 | **Calm, 1:** bug 2280 |
| | `--regions 3` | 276773941 | 140,241 | Passed |
| | `--secure` | 31386582 | 142,093 | Passed |
| | `--direct` | 313699991 | 118,482 | Passed |
| | `--regions 3 --secure --provisional-reads` | 561534325 | 107,393 | **Calm, 1:** a node was "paused or busy", beside a second cluster |
| | | 366327511 | 51,595 | **Calm, 1:** bug 2281 |
| | `--secure --direct` | 862470624 | 136,105 | Passed |
| | `--regions 3` | 672083336 | 137,564 | Passed |
| With the new clients | Only those, 45 s at a rate of 100 | 180077027 | 15,738 | Passed |
| | `--secure` | 769980933 | 41,814 | **Calm, 1:** bug 2283 |
| | `--direct` | 104124310 | 66,879 | **Calm, 18:** bug 2281 |
| | `--regions 3 --secure --provisional-reads` | 955376972 | 39,129 | **Calm, 8:** bug 2281 |
| | | 369619577 | 46,822 | **Calm, 11:** bug 2281 |
| | `--secure --direct` | 942407829 | 50,302 | **Calm, 3:** overload |
| `c9c536d1`, 4, 2 min | `--regions 3` | 216528714 | 163,051 | Passed |
| | `--secure` | 299141811 | 66,469 | **Calm, 1:** bug 2284 |
| `960ccf74`, 8, 150 s | | 868594928 | 198,002 | **Calm, 6:** bug 2281 |
| | `--secure` | 697259023 | 182,049 | Passed |
| | `--direct` | 686479462 | 178,732 | Passed |
| | `--regions 3 --secure --provisional-reads` | 642541353 | 171,142 | Passed |
| | `--secure --direct` | 195765160 | 178,043 | **One stale current read:** [issue 1400, through a neighbour](../bugs/bug-1400-a-stopped-clock.md#through-a-neighbour) |
| `e377e48b`, after the last fix, 8, 100 s | | 455080976 | 139,393 | Passed |
| | `--secure` | 449341531 | 129,028 | Passed |
| | `--direct --regions 3` | 113394550 | 118,300 | Passed |

Eleven more runs had little but the calm spell. At `c9c536d1` and a rate of 400, one of two failed with the new clients (bug 2281), and one of two without (bug 2284).
Seven at `960ccf74` had only a few kinds of hostile client. None showed bug 2281, and one showed bug 2283. A run that fails judges no restore.

**A wrong guess** was that bug 2281 only showed four cores to be too few. It came on eight too, while writes took their usual time. Its calls failed after about 4 s, which is twice the wait for a lagging group.

At `960ccf74` the simulator ran 24,000 fresh seeds with five regions, 12,000 with three, 6,000 with seven, and 12,000 shaken scripts. One failed: [bug 2282](../bugs/bug-2282-a-repair-is-forgotten-when-its-shard-moves-away-and-back.md).
At `e377e48b` another 20,000, 20,000, 4,000 and 8,000 all passed. The two random tests of forecasts passed 52 times with fresh seeds.

## What was only read

No fault was found in `5bafb73f`, `1af976a3`, `6ad46e17`, `30c8ae66`, `535304f5`, `41ca722b`, `c105ce67`, `7b14630c`, `f8235014` or `0432e274`. Only their central files were read, and no new script was aimed at them.
One suspicion was not tried: the fix of bug 2280 keeps no turn for a queue's steps, so locks may still starve a delivery.
