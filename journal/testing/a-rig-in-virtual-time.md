# A rig in virtual time

*The gateway's routing runs unchanged against 180 stand-in nodes, in one thread, and a seed replays exactly.*

**The problem.** The simulator runs the protocol, but half of our bugs lay in the code around it: of a random hundred, 28 were faults of timing in the gateway, routing and transport. Only real clocks tested those.
Such a test takes minutes, cannot be replayed, and cannot have a large cluster. So each fault of overload had got a guard of its own, tried in one case.

**The options.**

| | What it costs | |
|---|---|---|
| Rewrite that code as state machines, as the protocol is | Days, and it reads worse than `async` code | Not tried |
| Pass a clock to everything | Hundreds of changed lines in the product, and Tokio's timers remain | Not tried |
| Tokio's paused clock, and a `clock_gettime` of the test's own that follows it | 64 lines. But it needs Tokio's feature `test-util`, so most crates compile twice. Its clock also jumps although a socket is ready | Tried first |
| **The test defines `epoll_wait` too** | Tokio asks that to sleep until its next timer, and the clock jumps instead. No feature is needed | Chosen |

With `getrandom`, those are all the ways in which time and chance reach the gateway. The product has changed in two places: the dialer can take a pipe, and one `select!` has become `biased`.
Tokio draws the order of any other from a counter of the whole process.

Loopback sockets work, but the kernel's timers are not virtual, and it cannot be made narrow or late. So the rig has pipes in memory. Connections take turns on a narrow way with 16 KB each, and the rest waits in sockets of 4 MiB.

**What is real** is all of `gateway/cluster`, the frames, the wire, and the nodes' admission control. A stand-in's calls only take time. The port, the commit list and the protocol are left out, and a gateway takes no processor time, so bug 6100 cannot be seen here.

**What it shows.** At `c604fd7e`, a gateway's access to the network carried 77% of 2,000 calls a second, for 20 s. That is bug 6104.

| | Share of what the link allows | Read p50, ms | Ten seconds afterwards |
|---|---|---|---|
| Real processes on TCP, twice | 69%; 66% | 3,875; 4,182 | Calls still fail |
| The rig | 85% | 804 | Calls still fail, and the median read takes 2,139 ms |

The rig is kinder, probably because its clients pause before they try again, and it loses no packets. It also showed something new: three calls in four went abroad, through the same narrow link.

**Its speed.** Eight seconds of 75 gateways and 180 nodes, at 22,000 calls a second, take 12 s of one core. A storm of 40 faults among 15 nodes lasts 44 s, and takes 2.

**Planted bugs.** Five were planted in the gateway, one at a time, and met the storms.

| The bug | Caught |
|---|---|
| A copy whose link has broken is not in doubt | By the first seed |
| A copy that is still running is not reported | By the first seed |
| A write is given two more seconds to live | By the first seed |
| A link does not rouse its calls at their deadlines | By the first seed |
| A node is not dialed again after three failures | **Not by ten seeds,** since other regions served its calls. A storm now also checks that calls come home, and its first seed catches this |
