# What the comparison measured

*Its most reads were of users that do not exist.*

2027-01-08. `make compare` found 139,000 current reads a second on eight cores, at 55 µs each and a median of 100 ms. Our own generator had [300,000 at 20 µs and 7 ms](a-warm-read-is-a-plain-function.md).
The median gave it away: it was a round trip, at any rate.

**The cause.** Each operation took the longest-idle user, and a new one if all 500 were busy. That keeps writers from contending. But nobody ever wrote a user that a read had added.
Such a group has no lease region, so each of its reads takes a barrier. That kept more users busy, until nearly all were of that kind. etcd and MongoDB pay the same for any key.

Reads now pick any of the 500 users. The old case is real too, so it has become the step `read_absent_most`. The workload of writes is unchanged.

## The generator and the relay

Each step now logs the generator's CPU and lateness.

| Problem | Change |
|---|---|
| One goroutine paced all regions, and began one for each call. At 57,000 reads a second it was 44 to 374 ms late at p99 | One for each region, and goroutines are used again: 7 ms |
| MongoDB ran the process out of its 20,000 files. Its clients keep 20 idle connections to every member, and each took five files in the relay. Overloaded pools grew to 10,000 besides | Timers are shared, which leaves three files. A pool has at most 600 connections |
| MongoDB's writes began on the backlog of its reads. On two cores it then failed at 781 a second | Each of these steps has fresh servers |
| Quorate was a plain `--release` build, and the others their makers' releases | `make compare` takes `make fast` |

The rivals' runs that "did not finish" had met our own time limits.

**What failed.** Four connections a region cost the generator 126 µs a read in place of 92, and etcd still 175 in place of 178.
Collecting garbage at eleven times the live heap, under a limit of 8 GB, left it 8 to 13 s late when a run began at 139,000 reads a second. We blame the collector, but that run also had no ramp, so no group had a lease yet. It now has a ballast.

**Workers.** Each node has eight partitions there, and had a worker for each. At 11,369 writes a second, also without a ramp, a write took 770 and 927 µs with eight workers, 710 and 737 with two, and 737 twice with one.
All missed the limit. We left the default, since partitions now fold by themselves.

## Rough figures, on four cores

These are three alternating rounds of `SERVER_CORES=0-3 taskset -c 4-15 compare measure STORE PATH read_most write_most`, at high priority on **a busy machine**, with the data in memory.
Quorate is `make fast` of `5d864e83`. Each ladder began five to seven steps below its end, and most were stopped after a fixed time, some before their second miss.

| | Quorate | µs | etcd | µs | Ratio | Target |
|---|---|---|---|---|---|---|
| Current reads a second | 138,778, 111,022, 173,472 | 14, 19, 12 | 29,104, 23,283, 29,104 | 108, 125, 124 | 4.8, 4.8, 6.0 | 4 |
| Read-modify-writes | 7,276 three times | 476, 492, 506 | 3,725, 3,725, 4,657 | 915, 919, 777 | 1.95, 1.95, 1.56 | 2 (**missed**) |

At those reads the servers used about two cores, and the generator seven to nine of its twelve, so the generator is now the limit. Two of the next steps collapsed, with the generator over a second late.
At 9,095 writes the four cores were full, and the p99 was 1,023 to 2,130 ms.

A write is only twice as cheap as etcd's, because each has a slot of its own with 20 votes, is executed five times, and takes three calls through a gateway, which has 22% of the CPU. etcd puts hundreds in one append.

**No whole `make compare` has been run since.** One MongoDB on three busy cores carried 6,104 reads and 1,907 writes, with at most 4,783 files open here. But at 2,384 writes it stopped answering,
and a minute later the audit had not ended, when we stopped the run. That may still fail a comparison. Five sets could not run on those cores.
