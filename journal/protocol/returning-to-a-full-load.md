# Returning to a full load

*Five reasons why a region that came back failed its clients.*

## The problem

Five 8-core virtual machines ran `mail` at 4,000 writes a second. us-west went dark, and its clients all came back the moment that it
did. It failed 65 to 94% of its writes for half a minute. Jobs waited 70 ms while their threads were nearly idle, no read was under a
lease, and the pacer cut the node's own commits, which were not what filled its queue.

We guessed that catch-up crowded the clients out. But they failed with `catch_up_window = 0` too: 29% of writes in the first 10 s.
We then guessed at RocksDB's one writer. That was a part of it. We had taken the missing lease for a symptom, and it was a cause.

One machine showed the same once the returning node was pinned to two cores, and a graph of `quorate_leased_seats` showed the rest:
the lease came and went for 40 s after the last stale group was gone.

## Five causes

1. **Taking a group back cost the reader its lease.** It sends Prepare just as the stand-in sends a slot, and so refuses the slot. But it
   counts the others' votes, applies the slot itself, and takes office with nothing to propose again. Nobody else ever gets its vote, so they
   wait it out, and punish it for 2, 4, 8 and 16 s, in all its groups. Among thousands of such groups, one race in a few seconds was enough.
   Now a reader that releases a slot without having voted tells its peers, who fetch it.
2. **A state did not say who leads.** Entries came with the sender's promise, and pages without. So a leader that returned went on proposing
   under its old ballot, and each first write was refused.
3. **There was no bound on fetching for clients,** and nowhere else for them to go, although the other regions had served them a moment before.
   Now 512 stale groups are fetched at a time, or as few as 16 while queues stand, and other requests for stale groups are passed on.
4. **An install rewrote every row,** bodies included, in a write of its own. Now it writes the rows that differ, and eight small ones share a write.
5. **Before the summaries, nothing is marked,** so every live vote in a stale group set off a fetch in the foreground. And a read loaded its group
   from the disk only to be passed on. Now the first goes to the background, and the second is passed on at once.

`mail` on one machine with its data in memory, the returning node on two cores, and other work on the machine; one run each. Each cell is
us-west's write / read p99 in ms, and no operation failed. We did not measure the first four apart.

| 3,000 writes a second, dark for 70 s | To 5 s | To 10 s | To 20 s | Median read, 30 to 45 s |
|---|---|---|---|---|
| Before | 5,317 / 1,237 | 5,046 / 1,278 | 830 / 438 | 69 |
| With 1 to 4, and the two changes below | 630 / 315 | 492 / 223 | 259 / 72 | 0.7 |

| 4,000 writes a second, dark for 40 s | To 2 s | To 5 s | To 10 s |
|---|---|---|---|
| With 1 to 4 | 1,556 / 429 | 4,211 / 4,076 | 636 / 318 |
| With 5 too | 688 / 340 | 409 / 175 | 264 / 75 |

On real machines, with 1 to 4, no operation failed. [The results](../speed/results-up-to-c64d4c4.md#real-machines) have that run. Its first seconds led us to the fifth cause.

## Giving way before queues stand

Catch-up widened until a queue stood, which is when the cores are full. By then the node's votes were late, and us-central, whose nearest majority
needs them, had a write p99 of 100 ms instead of 47. Now the window also narrows, gently, while over 70% of the cores are in use.

| `bench rejoin`, 250,000 stale groups, the node on five cores | Worst read p99 | us-west's write p99 | us-central's | Memory growth, MB | Caught up after |
|---|---|---|---|---|---|
| By queues alone | 147 | 131 to 279 | 78 to 106 | 179 | 10 s |
| By cores too | 74 | 94 to 147 | 57 to 90 | 66 | 12 s |

Ranges are over the seconds of catch-up; one run each. We then gave that rule a floor of 512 groups, by reasoning only: on a machine that is busy for
other reasons, three million groups would otherwise take twenty minutes.

A seat also took back each of its groups as it caught up, up to 2,000 a second, and every peer paid a load and a write for each. Now it waits for a read.

## A wiped node crawled

Trying the same load on an empty disk, we found that 300,000 groups came at 27,000 a second for the first moment, and then at 1,900. Each seat that had
recovered pulled its summaries, and "summaries first" then narrowed the window for all the others. Now only a page with much news does that. All 256 seats
were in good standing after 22 s; before, 166 were after 44 s. The price, on shared cores, was up to 35% more write p99 in other regions meanwhile, against 5%.
