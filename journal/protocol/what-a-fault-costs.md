# What a fault costs

*A returning node gets a shard's calls once it has caught up there. Returns became gentler, and rolling reboots near saturation still tip the cluster over.*

2027-01-10.

## The problem

In [a rehearsal](../speed/a-fifth-of-the-peak.md), a region's return failed 44,124 operations, its dark minute 14,070, and a restart 2,344. Saturated reboots [still wrote](a-ceiling-fences-an-absent-leader.md#near-saturation) 18,000 to 42,000 empty entries.
We read every counter of `48466a72` in each second, at a light load, to see which work a fault adds and when.

- **After a dark spell, all calls came home in the first two seconds,** together with the summaries and the backlog. Catching up keeps a short queue before the region, and the gateway took that for a stand-in that needed relief. A killed node's calls stayed abroad for six seconds, and its return was far smoother.
- **The backlog came from the stand-in.** It is shared out only on free links, and that same queue makes them busy. So the nearest peer, which had most of the region's calls, served it all.
- **Empty entries came only while a rebooted node's old ballots were not yet void.** A transaction's read took its group over, and then doubted its own takeover, for which a changed table leaves no evidence but a fence.
- **The least window for catching up, 512 groups, can fill a core.**
- A profile of a stand-in was flat. No function of ours took 2%.

## What was built

| | Rule |
|---|---|
| `g` | A pong lists the shards in which its worker is behind. After an absence, the gateway leaves those abroad. The home gets a growing part of them while calls wait for 50 ms at every other node, and all if the way abroad is full. A wait that all stand-ins have in common moves no calls among them |
| `s` | The backlog is not fetched from a saturated peer, if another is sound |
| `a` | A read under a lease settles its doubt as it arrives, before it takes the group over. [protocol.md](../../docs/protocol.md#a-read-fences-an-absent-leader-groupfencers-replicapresencers) has the argument, which is the one for any read under a lease |
| `p` | While the cores are short, a read waits 1.5 s longer before it asks for a fence |
| `r` | Without room, a partition changes leaders and lease regions only 16 times a second, and once more for about eight slots. That replaces the separate limit on taking groups back |
| `f` | The least window is 128 groups for each worker, up to 512 |
| `w` | A delay that leaps by 150 ms is taken for a longer path, however uneven it was, and may then vary by a quarter |
| `t` | [The shortest round trip is learnt anew](../bugs/bug-6640-a-longer-path-passes-for-a-queue.md) |
| `l` | **Not kept.** While the cores are short, a grant is longer only by four times the link's queue, and not doubled |

## Measured

Four clusters ran side by side on a quiet machine of 32 cores, with one core for each region's node and gateway, and their data in memory. Each had 420,000 users, and 1,543 writes a second. [A patch](what-a-fault-costs-trials.patch) has the switches.
We had meant that load to be three quarters of the saturation. Quick searches just after the preload found from under 1,700 to 2,057, **so it was 75% at least, and may have been over 90%.**
Each cluster went through seven faults in a row, and a bad one left its backlog to the next. So only the dark regions, which came first, compare well. "All" is `arslgwt`. No answer was wrong.

### A region is dark for 30 s, and returns

No operation and no call failed in any run. The region had missed about 46,000 writes. Times are in ms, over all regions, for the 18 s after the return.

| | Write p99 | Read p99 | Empty entries | Caught up after, s |
|---|---|---|---|---|
| None | 1,653; 979 | 680; 280 | 323; 48 | 13; 16 |
| All but `g` and `t` | 996 | 302 | 390 | 13 |
| Only `g` | 702 | 252 | 12 | 13 |
| All | 867; 700; 664 | 345; 259; 262 | 72; 1; 28 | 14; 12; 11 |
| All and `f` | 327 | 144 | 22 | 11 |

So `g` is most of the gain. The last row's cluster was also a third quicker while the region was dark, when `f` does nothing, so its gain is not shown. It did not slow catching up.
**The targets are missed.** The write p99 had been about 270 before the fault, and may rise by 15%. The worst seconds are now the first three, in which the summaries fill all five cores.

### Three reboots, 12 s apart

| | Failed operations | Failed calls | Empty entries | Whether it was the cluster's first series |
|---|---|---|---|---|
| None | 4,132; 8,950 | 10,177; 27,625 | 32,711; 35,871 | Yes; no |
| Only `a` | 4,657 | 14,094 | 31,933 | Yes |
| All | 2,098; 14,420; 17,049 | 10,567; 38,021; 34,429 | 27,592; 37,569; 33,899 | Yes; no; no |
| All and `p`; and `f` too | 1,584; 2,394 | 4,283; 5,486 | 22,172; 23,773 | No; yes |

**Only `p` shows a gain, and the aim is far off.** We had guessed that `a` would end most empty entries. It ends those of the first reboot, which are few.
A reboot costs in proportion to all groups, since the node compares three inventories, and each peer then pulls a summary of all that it holds. With 420,000 groups on full cores that takes longer than 12 s, so nothing becomes void before the next reboot.
At the third, two of the four peers have forgotten the first node's allowance, no shard can be fenced, and the empty entries rose from 600 to 2,100 a second.
What would help is a cursor that outlasts a reboot, so that the summaries are short. A shard's fence could also be kept for good once its incarnation is superseded at a majority. Both need an argument. [The first was built later, and taken out again](cursors-outlast-a-reboot.md).

### A dead node, a slow region and a longer path

These followed the reboots, and most began with a backlog.

- **A dead node:** the write p99 was 569, 1,241 and 1,405 ms without `l`, and 1,210, 2,003 and 2,560 with it. We had guessed that the doubled grant was what writes waited for. [Its patch](what-a-fault-costs-shorter-grants.patch) is kept.
- **A region that is 500 ms slower** failed 23 and 103 operations without the changes, and 87 and 849 with them, so `w` showed no gain there. At a light load, its failed calls had been commits that waited for a window which took the path for a queue, and `w` ends that in the admission's own simulation.
  Under load it flaps for another reason. While the cores are short, a node may be 1.4 s late and stay well, and its gateway finds every way abroad full. So the calls are at home whenever two regions are saturated, and abroad in between.
  Since these runs, that excuse is denied to a node that is not saturated, if it alone is far from a majority. Its calls then stay abroad, which keeps it from being saturated. Only the simulator has shown that.
- **All paths 60 ms longer,** with ten light seconds before the full load: 2 operations and 15 calls failed without the changes, with a write p99 of 2,101 ms. With them none failed, and it was 513.

## On a busy machine

**Narrow links are no better.** `quorate bench rejoin --users 24000 --writes 150 --links 4 --partitions 2 --no-large-bodies` has links of 7 Mbit/s. In one run each, side by side, the final code failed 760 operations and `48466a72` failed 453. Both took 23 to 24 s for the summaries.
The calls come home at once there, as before, because their answers fill the way abroad.

`quorate bench strain` at 60 to 100 writes a second failed no call beside a slow region or through reboots. The slow region's write p99 was 2,658 ms, against a target of 2,000. Its users' transactions take over a second, and we suspect those that conflict and run again.
Behind the narrow link, 94% of the possible writes were done, but the median read took 1,031 ms, where 200 are allowed. That was not traced.

## Not measured

Millions of stale groups, several workers, real disks, and `s`, `r` and `t` by themselves.
