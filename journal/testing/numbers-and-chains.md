# An independent test of the next number and of chains

*What it tried against [the next number](../transactions/the-next-number.md), [a region's turn](../transactions/a-turn-goes-to-a-whole-region.md), the query in five rounds and bug 5955.*

All runs had five regions, on eight shared cores of a machine whose load was between 100 and 235. So they say nothing of speed.

## What it found

| Finding | What became of it |
|---|---|
| A transaction that gave back the zero that a chain had shown it for a version committed only its other mutations | Fixed, as [bug 6890](../bugs/bug-6890-a-version-of-zero-skips-a-mutation.md) |
| `quorate-check --provisional-reads` failed a correct cluster, because it took an `ABORTED` from `Rollback` in a calm spell for a refusal | Fixed. Such a `Rollback` of a write now needs a rival, as an aborted commit does |
| An `update` of the root with an empty mask refuses a missing root only if it comes before the mutation that takes a number | The manual says so |
| A write of the whole root after such a mutation sets the counter back, even in one commit | The manual says so |
| The guarantees and the changelog said that a group that was only read gets a new version | Corrected |
| A node of `b299f29f` checks a new gateway's `Rollback` under the transaction's own id. A later commit of it at another gateway then hears "has already committed other mutations" | Left. It writes nothing and says so, and only a program that commits after its `Rollback` meets it |
| The root's own mutation overwrites whatever it says at a counter's path, even a string on the way there, or another number's place | Left. The manual says that the count is left there |

## What held

| Trial | Result |
|---|---|
| About 50 single commits with `__next__`: arrays, embedded entities, indexes, masks, transforms, overflow, counters of other types, deleted roots, erasure, letters and imports | Each did what the manual says, but for the rows above |
| One commit over two groups, sent four times to two gateways and a node | It took one number in each |
| 253 commits that each took numbers in a busy group and a new one. 24 had also read a quiet group | No gap and no double, and the quiet group kept its version |
| Eight clients that claimed names by a query without an ancestor | Each name had one owner |
| 25 clients in chains on one entity, with slow and refused links, dark regions, loss and a restart | 1,047 commits formed one line, and 505 of them had read no version. All 390 `Rollback`s and empty commits that succeeded had read a committed and current value |
| 200 such clients that each took 30 ms, for 20 s, beside as many with strict reads on another entity | Both lines were right. The chains committed 203, and the strict ones 127, of which none was shown a zero |
| The check with provisional reads, wrong clocks and 22 faults | No wrong answer in 77,673 operations |
| The same without faults for 40 s, once its judge was mended | It passed, with 36,664 operations |
| The check with only banks and numbers, strict reads, wrong clocks and 37 faults, and two restores | It passed, with 13,364 operations |
| The check on three new nodes and two of `b299f29f`, with gateways of both and network faults | No wrong answer in 32,652 operations. Old and new nodes both refused `__next__` |

## The changed tests

- The simulator's oracle fails the same seeds as before. The lost update is found by comparing a counter with the commits that the logs show as applied.
- The backup test's Finish is now what a real one would be. The test of a query with a limit was not changed, since the fallback is in the product.
- The check's `ABORTED` from `Rollback` excuses only a provisional gateway with those words, and counts as a promise that nothing commits. It does not judge the reads of a `Rollback` that succeeds, which the simulator does.
- The stand-in store has no `__next__`, so the judge of numbers is tested only on handmade records.

## Not tried

It did not compare overloaded chains with those of `b299f29f`. Nor did it try provisional reads that only a token asks for, `quorate restore --group`, or wrong clocks in a mixed cluster.
That formats up to 5 apply as before was judged from the code, and from the mixed cluster.
An earlier run of the check was interrupted in a storm with a wrong clock, and then asked for a restore to a time 17 s after the end of its backup, which was refused. That was not traced.
