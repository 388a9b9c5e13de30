# Making the simulator bite

*Switching off each safety rule, to see if a seed fails.*

**The problem.** A simulator that passes says little until we know what it would catch. So we measured
it: switch off one safety rule, and count the seeds that fail. The first version drew independent faults
for 1 to 6 s and checked only agreement, reads and the durability of entries. Of 29 rules, 11 could be
switched off with no failure in 6,000 seeds.

**What we tried.** Failures in the seeds that were run; a sweep stopped at about four.

| Without | First version | With the changes below |
|---|---|---|
| `CopyPromises` | 0 in 6,000 | 4 in 81 |
| `CopyVotes` | 4 in 3,630 | 4 in 121 |
| `LeaseRegionsOfEarlierSlots` | 4 in 3,967 | 4 in 638 |
| `NeverSkipHearsay` | 0 in 6,000 | 4 in 1,301 |
| `ThreeGoodOrAllFour` | 3 in 6,000 | 4 in 1,811 |
| `SummaryCoversApplied` | 0 in 6,000 | 1 in 3,000 |
| `RecoveryEndsLeadership` | 2 in 6,000 | 0 in 3,000 |
| CPU per seed | 6 ms | 9 ms |

The changes went in together, so which did what is reasoning only.

- *Check the margin, not the disaster.* Losing a write takes a faulty recovery and then two more
  failures. "Every decided entry and every leader's ballot is on three disks, less those lost now" fails
  at the faulty recovery itself.
- *Bare majorities.* With five healthy links every vote is on five disks, and forgetting one harms
  nobody. Many runs now keep only three regions joined, and change which three.
- *Fewer writes, more readers.* A later write heals a stale replica before anybody looks. Some runs now
  write seldom, and keep asking whichever nodes are behind.

**What chance still finds badly.** Eleven rules had no failure in 3,000 seeds of the second version. Each
needs three or four things inside one round trip. We wrote a script for every rule instead, and all but
one break a promise. The exception is `MoveNeedsFourGood`, which only keeps a margin.

A script proves one schedule, and a real bug is likely to be near it and not on it. So scripts are also
played with chance added. For each of the 28 rules that guard a promise, about three of the first 700
shaken scripts failed without it. Plain random runs missed six of the 28 in 30,000 seeds each. The table is
in `docs/testing.md`. Shaking has not found a real bug so far; the random runs found nearly all of them.

**Stateright on the real crate?** Not tried: a host holds clocks, ping rounds and a random generator, so
no two states are equal. Three small models instead. The recovery model had 2.5 million states for two
wipes, and did not finish two replacements in 15 s. Taking the copy at its earliest moment, which is the
worst, and sorting the seats that no mishap strikes, left 136,000 and 735,000.

**A wrong guess.** We took `RecordBeforeCopy` for redundant, since the request to record travels ahead
of the survey in the same stream. It is not: a candidate counts its own promise before that is synced, and
only the wait for the record makes the copy include it. `recovery/the_copy_waits_for_the_record`
