# Fences, closes and the busiest group, tested

*An independent test of the ceilings, the closes of one group and the Finish, with a record of what clients got under faults.*

The tester had written none of this code. **No write was lost, and no answer was wrong.** One bug is new: [5955](../bugs/bug-5955-a-group-that-was-only-read-is-stored.md).
Everything ran on six cores of a machine whose load was between 40 and 150, so nothing here shows that the promises about time hold.

## What was read

The arguments for [ceilings](../protocol/a-ceiling-fences-an-absent-leader.md), [closes](../protocol/a-group-closes-with-its-leader.md) and [the Finish](../transactions/the-busiest-group-decides.md) were held against the code. These suspicions were wrong.

| Suspicion | Why it is safe |
|---|---|
| A leader restarts out of reach, has not heard of the upgrade, and proposes above its old ceiling | It proposes only with a majority's pongs, and those peers then have no bound to give |
| A campaign finishes an old entry without waiting for a ceiling | The region that proposed it is heard or fenced too, since the head's ballot is lower |
| With three or seven regions, a reader misses the successor that the leader counted | The peers that recorded the successor always include one that answers, or the reader |
| A promise passes the floor that it should bring | Both wait for the same sync, in the stream |
| One node takes a Finish and another a Lock, with different participants | A Clear names its participants, and the intent that is left over is empty |
| A referral changes an id, so that its turn is lost or another's is taken | Turns compare 64 bits of a hash that a referral leaves alone |

## What was run

| Run | Result |
|---|---|
| New generated scripts, in which a leader votes alone while it and its peers are moved, wiped and rebooted: 2,000 seeds each with three, five and seven regions | All passed. Without the close, about half fail. They also find the rule about heirs, with five regions. They are now `a_fence_for_a_shard_misses_no_write_among_successors_and_heirs` |
| 1,000 new random seeds each with three and seven regions | All passed |
| 961 bookings over a calendar and a guest, at nodes and gateways, half of them in a restored cluster with an offset | Versions and times agreed with later lookups. 590 reads at a commit's time, or a microsecond before it, showed all of it or none. So did seven exports and the restore. `restore --group` named the right guests, and one group too many (5955) |
| 40 writes at a leader that had just gone dark, three times. Twice the cluster had an offset, and once the leader was killed too | The reads took four fences of shards and no takeover. No write applied afterwards |

## The record

The recorder's load gained bookings over one busy group and quiet ones, some of which are only read. Its runs fenced hundreds of shards at each node.

**Its judge takes two documented changes for faults,** and so fails every run. It expects a create time to equal its version, which an offset ends in a restored cluster. And it knows no version that an empty lock has given.
The judge was left as it is. A patched copy compares create times with update times there, and lets a group have the version of a committed transaction that read it. That copy found none of those cases in any record.
One such check is made during the run, and so passed only where the patched copy was the recorder. Nobody else has checked the patch.

| Run | Recorder | Calls | Found, besides those cases and known issues |
|---|---|---|---|
| A majority that changes | Unchanged | 257,718 | Nothing |
| Wrong clocks | Unchanged | 224,501 | **One heartbeat came after 5.07 s** |
| Moves | Unchanged | 249,861 | **16 calls or heartbeats were late,** beside a build on the same cores |
| The rolling upgrade from `b299f29f` | Unchanged | 290,710 | **32 reads took over 7 s, and an overloaded node refused one commit in the rolling restart.** 51 probes failed because the test sent `x-quorate-keeps-transaction-ids` in a library's name, which it then stopped doing |
| The same, beside another run and the seeds | Unchanged | 365,374 | **Over 900 calls were late, and the cluster needed 31 s to recover from a split.** Workers' turns took 0.1 to 0.2 s. 42 snapshot reads were refused without a majority, [as in the last release](the-first-fixes-of-version-14.md) |
| The same, with the six cores mostly to itself | Unchanged | 311,664 | Nothing |
| Three regions, with moves | Patched | 183,072 | **One late heartbeat, and 49 such snapshot reads** |
| Seven regions | Patched | 192,316 | Nothing |
| A majority that changes, through gateways of `b299f29f` | Patched | 164,065 | Nothing |
| The first four kinds side by side, on those six cores | Unchanged | 678,584 | **All four failed:** thousands of late calls, replies with old times, and one watch that kept a lock's version for 30 s. Two clusters were not ready 90 s after a heal |

The late calls were not traced. The lack of cores is their likely cause. In the last row, the upgrade never got beyond its first storm, so one of those two clusters and that watch's nodes were of `b299f29f`. There was no other control.

## The tests that had been changed

`full_links_keep_their_leases_and_leaders` now fills all links, and so had stopped showing that one region with full links keeps its groups. `one_regions_full_links_cost_it_only_its_lease` shows that again.
The other edits of the simulator's scripts follow from the new rules, and its oracle has become stricter. The scripts that now run below version 14 are also played with the new rules, but their output is not compared then.

## Not tried

A cut in the second after `cluster upgrade`, other than by the simulator's undated processes; a Finish beside a salvage or a nearly full disk; a rise of the offset during a Finish; a late peer's lease on real links; and the official client libraries.

## The runs on the last code

The recorder ran twice more on `bc589f9e`: with a majority that changes (289,495 calls, 139 faults), and through a rolling upgrade from `b299f29f` (307,538 calls, 94 faults). **Its unchanged judge failed both.**
It takes a create time that differs from its version for a second delivery, and it does not know the version that an empty lock leaves. One current read also "fitted no state", and was not traced by hand.
A judge that allows those two documented changes has none of these complaints, and leaves only known issues 135, 4602, 4604 and 5311. It cannot judge again the 25 complaints about posts in restored clusters, which are checked during the run and make the same comparison. It caught the first 79 of 107 corruptions; the rest were not run. [A later test](a-record-of-version-14.md) has checked and replaced it.
