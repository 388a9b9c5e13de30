# Calls and votes share packets

*Under load, a gateway's calls for one node take one link, and links write at most once in a beat (bug 6150).*

**The problem.** At [the peak](the-peak.md) an operation cost 430 µs of whole machines, and 187 of them were spent outside our processes. A gateway had about 108 busy links, one for each worker of 36 nodes, and each carried 300 calls a second.
So no batch window of 1 ms joined any two. Each call had a packet, and so had its answer. On that tunnelled network a segment cost about 72 µs. On loopback it costs so little that an earlier trial of gaps had shown nothing.

**The options.** A first trial gave a small cluster the peak's rate on each link. These are medians of three rounds, at `b299f29f`.

| | Segments an operation: calls + answers + peers | Write p50, ms | Home read p50 |
|---|---|---|---|
| A link to each worker | 1.01 + 1.01 + 0.58 = 2.60 | 87 | 3.2 |
| Only a beat of 4 ms for calls | 0.52 + 0.56 + 0.51 = 1.59 | 94 | 5.8 |
| Only one link to each node | 0.68 + 0.67 + 0.57 = 1.92 | 88 | 3.5 |
| Both, and a beat of 8 ms between peers | 0.31 + 0.35 + 0.18 = 0.84 | 101 | 5.5 |

Neither is enough alone. One link costs 4% more CPU at a node of three workers, which pass the calls on to each other.

**What we built differs from that trial in four ways.**

- **A beat is the least time between two writes,** and not a grid. For busy links the two give the same count, within 3% by Poisson's law. But a frame that follows a silence leaves at once, so an idle link loses nothing. So do 32 KB, which fill packets anyway. One mechanism in `Outbox` serves calls, answers and votes.
- **Answers have the beat too.** The trial's nodes had one worker. With three, the answers that other workers make come a turn after the rest, and would have a second packet. The gateway names the beat at the end of its pings, where an older node ignores it.
- **It opens only where it gains.** A gateway's thread needs 4,000 to 6,000 calls a second, and a node 5,000 to 7,500 requests. A link's beat is no longer than five calls take to arrive, so a small cluster with few links has none. It is at most a third of the mean call, which protects a program that waits for each answer.
- **The other workers' links stay open,** and are pinged every 300 ms. A pong speaks only for its own worker.

**What lost, by reasoning.** The first call of each beat could choose the link, so that more calls meet their own worker. But commits would then be answered on links that carry nothing else, each in a packet of its own.
Changing the link every second would spread the work of passing calls on, but no better than a random choice does.

**In the rig,** a gateway with 33,000 calls a second to 36 nodes of three workers takes 0.74 packets for a call, and a read takes 4 ms. At 3,000 calls a second there is no beat, and a call takes 2.19 packets.

**On real sockets,** `c604fd7e` and `a57b702a` ran in turn, three times each, on a machine of 32 AMD EPYC cores that ran nothing else. The three loads ran side by side, on cores of their own. No answer was wrong.

| | | `c604fd7e` | `a57b702a` |
|---|---|---|---|
| Only the calls' beat: one gateway, and eight nodes of three workers with 900 calls a second each | Segments an operation on client ports | 1.67, 1.81, 1.83 | **0.63, 0.63, 0.62** |
| | Write p50, ms | 85, 81, 81 | 93, 93, 93 |
| | Home read p50 | 4.5, 3.7, 3.7 | 8.5, 8.6, 8.5 |
| | µs an operation in our processes | 308, 316, 322 | 305, 308, 307 |
| The votes' beat: five nodes with 6,900 writes a second, on 18 full cores | Segments an operation between peers | 0.13, 0.19, 0.21 | 0.10, 0.09, 0.11 |
| | Write p50 | 543, 293, 220 | 234, 237, 183 |
| No beat: 1,000 writes a second, on four nearly full cores | Write p50 | 207, 120, 120 | 116, 106, 108 |

The calls' beat costs a write 12 ms, where we had expected 6. Timers and batch windows probably stretch a beat of 3 ms to over 4. The votes' beat should add about 5 ms, but those cores were too full to show it, and full workers share packets anyway.
So a write at the peak may take 17 ms longer, which misses the aim of 15. A beat of 2 ms was not tried. As expected, loopback shows hardly any saving of CPU.

**What is left.** With 1,000 machines, a gateway and a node exchange 160 calls a second, and no beat of a few milliseconds joins many. That needs a hop within the region, or each user's calls at one gateway. Neither is built.
A worker that stops while another's link carries its calls is noticed after up to 400 ms, where it was 140.
