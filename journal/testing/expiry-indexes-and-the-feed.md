# An independent test of expiry, declared indexes and the feed

Somebody who had written none of them read these designs, and then used them on demos of three regions as an operator would.

## What it found

Reading suggested all but the last, and each was then shown on a running system before it was fixed.

- A salvage from copies of the disks kept the policies active ([6870](../bugs/bug-6870-a-salvage-brings-back-a-removed-policy.md)).
- Nothing expired in a group that was empty when its policy was set ([6871](../bugs/bug-6871-an-empty-group-misses-its-projects-indexes.md)).
- Two guards against a wrong property gave way ([6872](../bugs/bug-6872-one-fast-clock-disarms-the-sample.md), [6873](../bugs/bug-6873-a-pause-skips-a-policys-wait.md)).
- An import missed a file of a damaged export ([6874](../bugs/bug-6874-an-export-names-a-file-twice.md)).

## What held

| Trial | Result |
|---|---|
| Eight writers changed up to three groups at a time, in two projects and two namespaces, beside a group of 8,000 entities. Meanwhile regions went dark, nodes were killed, powered off and wiped, shards moved by weights and pins, groups were erased, and the index was dropped and declared again | After each of 11 phases, both feeds' copies and 36 queries without an ancestor equalled a model. So did 1,155 queries among the writes, some with a `read_time`. Another 104 ended with the documented `ABORTED`. At three nodes, 933 of 1,008 searches followed the declared index |
| A policy in one of those projects, while a region was dark | It deleted what was due, and spared rewritten entities and the other project |
| Two changes of a backup's key, with a paused node, a restart and a stop | The newest key restored the first and the last state exactly. Former keys were refused clearly. The restored policy was paused, the index answered, and the feed refused the old position |
| The last release, then this one without an upgrade, then the last again | Policies, the feed, sizes, weights, moves and a change of the key were refused. The last release read the data, the indexes and the backup |
| 29 variants of an `index.yaml`, 49 damaged positions and 81 damaged exports | Apart from 6874, each was read rightly, or refused with nothing changed |
| A token of one project | It got neither the feed nor the statistics of another, nor sizes or policies |

The first run of the model proved nothing about declared indexes, since its build did not have them yet. The missing metric of searches showed that.

## What is left

- After wipes and moves, a project without any data got resets for six emptied groups of another. They show no key or name, and the feed's page now says so. Leaving them out of a first pass would be wrong: a consumer that repeats that pass may hold such a group's entities.
- If the last release drops an index that this one has declared for all projects before the upgrade, the map keeps its part for queries without an ancestor. By reading, groups then get that index after the upgrade, though `index list` does not show it. Declaring and dropping it again ends that.
- `make test-planted-bugs` runs without feeds. That is as strict as before: its four bugs and the promises that it looks for are unchanged, and so is its load. But no planted bug shows that the feed's judge bites on a real cluster.
- The tests that were edited in `erasure.rs`, `indexes.rs` and the backup's `world.rs` assert what they did before.

Wrong clocks, `Tidy`, damaged blocks, an S3 store, a cluster of mixed releases and an export that Google has written were not tried.
