# A backup's time

*A backup's end is a closed version. It goes back with a clock that is put right, unless writes have used the wrong date.*

A restore cuts all groups at one version, and the backup chose that by a clock. Bugs 3607, 3612, 4211, 4212, 4216 and 4217 are the ways in which that failed.
[Closed times](../protocol/closed-times.md) give a cut that holds. But floors never fall, so whatever a round closes by a wrong clock stays in every later version.

## What a round closes

| Option | What came of it |
|---|---|
| Its writer's clock | On paper, one fast node beside one dark one puts all versions 100 s ahead, and a restore to a true time lacks acknowledged writes. That is bug 3601 again. A single node's idle start with a wrong date would move its versions for good |
| **The time that a majority's clocks have reached** | Built, for several regions. Beside one slow and one dark region of three, the backup lags by the skew |
| **Only the highest version that the backup has** | Built, for a single node. While its clock goes forward, whatever depends on a later step has a later stamp, so the end can run on with the clock. If the clock goes back, the end returns to what is closed |

## Versions from a wrong date

A group that was written a day ahead keeps such versions, and shares them with other groups in transactions.

| Option | Why not |
|---|---|
| Cut at the true time | It silently drops those groups' writes, which is 4217 |
| Count each such write as a gap, which ends with its round | Nothing spreads. But a busy group stops the backup's end, and two shards can disagree on whether one version is far |
| Follow each transaction's steps across shards at the restore | A founder reads only its own part, and a read leaves no step |
| Hold the end until the date comes | It is honest, and a year's error ends the backup. It was chosen for several regions whose rounds have not closed that date, as the review of closed times asks |
| **Close that version in all shards** | Chosen for a single node, and wherever a round has closed the date already. The end has everything again within two rounds |

The last spreads the wrong date to all groups, and times then mean update times. The tally keeps the end's last long steps, so that it can list the true times since the leap as a gap.
None of the losing options was built.

An independent test found two faults in the first version, bugs 4850 and 4851. It took a slow clock for a right one, and closed times that no version had.

## The cost

`quorate backup wait` on an idle cluster of 16 shards, as the median of five calls on four cores of a busy machine, took 0.57 s instead of 0.42 s in five regions. On a single node it took 0.08 s instead of 0.03 s.
The cost of the rounds' syncs to writes under load was not measured.
