# Reading the short lists

*An independent test of the cursors that outlast a reboot found one hole, and showed that ordinary random runs are blind there.*

2027-01-10.

The subject was [the short lists after a reboot](../protocol/cursors-outlast-a-reboot.md), and [the turns of distant clients](../protocol/a-turn-for-a-distant-client.md). The tester had written none of either. The short lists were [taken out](../protocol/cursors-outlast-a-reboot.md#why-it-was-taken-out) after this reading, so the scripts and rules that it names are in their patch.

## What was found

[Bug 7060](../bugs/bug-7060-a-short-list-leaves-out-an-adopted-promise.md) came from asking what a disk can hold that no `touched` number covers. The answer was an adopted promise. No random run has found it, even with the rule switched off.
The first script for it passed, because the first replica's new cursor proved the second disk old, and a disk that is proved old compares whole inventories. That proof hides many mistakes of this design from tests.

Reading found nothing in second starts, salvages, moves, merged stores, censuses, or a mix of versions. The turns change only how long a leader waits, so they were read and not run.

## What random runs can see

Of 500 ordinary seeds, 97 served a short inventory and 201 a short summary. But to reach a path is not to test it: another peer's summary, or the group's next write, nearly always tells what a short list has left out.

| Seeds that fail without the rule | Ordinary | With many reboots and old disks | With the ambush too |
|---|---|---|---|
| `CopiesAreTouched` | 0 of 1,500 | 0 of 1,500 | 13 of 400 |
| `CursorStopsAtTheDisk` | 0 of 1,500 | 0 of 1,500 | 0 of 400 |
| `CursorNamesItsIncarnation` | 0 of 1,500 | 0 of 1,500 | 0 of 400 |
| `CensusNeedsItsHeads` | 0 of 1,500 | 0 of 1,500 | Not run |
| `ShortListsHaveOpenPromises` | Not run | 0 of 1,500 | Not run |

More reboots alone were a wrong guess. In the *ambush*, a bare majority writes, one of its disks goes back, and the other regions can reach only that one. It is part of `--reboots` now.
**Four of the five rules still rest on their scripts alone.** A check at the sender would be sharper: each list must name every group in which its region has cast a counted vote since the cursor. It was not built.

With the fix, 15,000 seeds with `--reboots` passed: 7,000 in five regions, and 4,000 each in three and in seven. Two thirds of them had the ambush. So did 3,000 shaken plays of the ten scripts about short lists that matter most.

## Planted mistakes that have no rule

Each was tried against the scripts about recovery.

| Mistake | Caught by |
|---|---|
| The prepared summary misses the votes that follow its scan | No script, but 3 of 68 seeds. Now `a_prepared_summary_has_the_later_votes` |
| It serves a cursor from before its beginning | Now `a_prepared_summary_does_not_serve_an_earlier_cursor` |
| Its scan ends after one page | Now `a_prepared_summary_has_all_its_pages` |
| An inventory begins at the peer's position; a recovering peer gets a cursor; a disk with holes goes on from cursors | Scripts that were there |
| The prepared summary misses later promises, or outlasts an attempt | Nothing |
| Only one of the two places touches a copied group | Nothing, since they mostly cover each other |
| Inventories are short with witnesses or recovering peers; cursors go on after a second start or a salvage | Nothing. We found no history in which these do harm |

## On the demo

The build was only lightly optimized, and over a hundred threads competed for the machine's 32 cores.

**The check's own old disks never reach the short lists.** They are copies in other folders, which count as lost disks. So we put older files back *within* a node's folder, and deleted its freshness counter.
Each time, three regions had written without the other two, which could then reach only that node. There were 8 such rounds, of which 4 used one copy twice, and each ended with the reboot of a second node. The counters showed short summaries and inventories.
`quorate-check --endpoints` judged 59,371 operations and passed, and `quorate verify` found all 209 groups the same.

The check with `--faults old-disk,power-cut,reboot,dark,split,trim,kill` and seed 30374809 found no wrong answer in 44,729 operations, **but failed on progress** in its third round. With two regions down, five sums without an ancestor and one wide commit kept failing in the audit.
The three nodes that were left had not been restarted for two minutes, and logged saturated workers. So we suspect the machine and the build, but have not shown that. One repeat with the same seed passed its 118,627 operations. Timing varies between runs, so that does not clear the failure.

An upgrade during a recovery was tried only in the simulator, where some processes have no date.
