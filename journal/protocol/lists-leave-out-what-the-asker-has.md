# Lists leave out what the asker has

*After a reboot, hashes take the place of cursors. The lists get short, and no new rule of consensus is needed.*

2027-01-10.

## The problem

A reboot lists all of a node's groups seven times, and a power cut lists them eight times for each node. Until those lists are through, nothing becomes void, and reads write empty entries ([bug 11800](../bugs/bug-11800-a-reboot-lists-every-group.md)).

## The options

| Design | Verdict |
|---|---|
| [Cursors that outlast a reboot](cursors-outlast-a-reboot.md) | We worked the argument through again. It needs rules for censuses, adopted promises, copies that a crash leaves untouched, and a superseded disk that has gone on applying. The first attempt had a hole, and random runs are blind there. Not built again |
| A sender that keeps its own hashes up to date | It would save the sender's scan, but every change of a group would have to be noticed. Not built |
| **The asker sends hashes of what it has** | The peer leaves out only what the asker would have dropped. [protocol.md](../../docs/protocol.md#lists-leave-out-what-the-asker-has-stockrs) has the argument, which is one paragraph. Chosen |

Three smaller changes cut the scans, which cost about 1 µs for a group.

- The asker scans once for all its peers, and compares their pages with that stock in memory.
- A partition runs 16 scans at a time, and the orders that wait for one shard share a pass.
- A summary after a few votes comes from a list of the last 4,096. We had [rejected that](summaries-without-an-index.md) as a second mechanism that tests would not reach. The simulator's small pages shorten the list, so its runs take both ways. On fifteen servers, a returning node had spent nearly three cores for three seconds in the background, much of it by our reckoning on these scans.

**The scans still grow with all groups.** Only the bytes, the round trips and the workers' time follow what has changed.

## Measured

Each region's node and gateway shared one core, and the data was in memory. The cores were reserved, but the rest of the machine had a load of 80 to 140, so **trust the counts more than the times.** No answer was wrong.

A power cut of one second, with 200,000 users and 1,700 writes a second:

| | Before | Sketches and shared scans alone | With the list of votes, and [the share](repair-has-a-share.md) |
|---|---|---|---|
| Seconds from the cut until all is void | 11 | 8 | Not noted. The full rate was back within 8 to 12 |
| Of those, seconds after the nodes had started | About 7 | About 3 | |
| Groups listed | 8 million, by arithmetic | 43,000 | |
| Empty entries | 3,414 | 678 | 1,084; 736; 808 |
| Failed operations | 26,333 | 14,656 | 4,739; 9,256; 3,889 |

The last column is of a longer run with more warm-up, so it is no pair with the others. Earlier runs of that kind had [failed 70,000 to 122,000](../speed/calls-wait-for-a-repair.md), on a busier machine.

Three reboots 10 s apart, with 400,000 users. The last two columns ran one after the other on the same cores.

| | Before | Sketches alone | All | All | Before |
|---|---|---|---|---|---|
| Writes a second | 1,900 | 1,900 | 1,900 | 1,750 | 1,750 |
| Empty entries | 19,903 | 2,255 | 5,990 | 1,193 | 18,800 |
| Failed operations | 3 | 0 | **66** | 0 | 729 |
| Failed calls | 1,497 | 186 | **5,151** | 0 | 6,213 |
| Write p99, ms | 3,367 | 1,829 | **6,767** | 1,976 | Failed |

**The third column is worse than the first.** That cluster had takeovers before any reboot, and the machine was much busier by then, but we have not shown that to be the cause.

These reboots still listed 1.2 million groups, where whole lists have 8.4 million. A node that is away for five seconds misses one group in forty, and each of those has seven neighbours.

## What is left

- After a power cut, the calls that fail are mostly those of the seconds in which no node runs. The clients' backlog then overloads the cluster for several seconds more.
- A group that was taken back without a write needs an empty entry if it is read during any reboot. We suspect those of the 50 to 200 a second that remain.
- Several workers, real disks and millions of groups were not measured.
