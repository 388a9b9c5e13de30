# The WAN emulator

*Five regions on one machine, without root.*

**The problem.** The demo must put 30 to 150 ms between processes without root, so `netem` and network
namespaces are out. A commit is allowed 5 ms over the floor and crosses the emulator two or three
times, so its error has to be a small part of a millisecond, under full load.

**Where it sits** (reasoning only). Delay inside the nodes would test code that production does not run.
A relay port for each pair of nodes needs 32,000 ports at 200 nodes, and a different address book in
each. A SOCKS5 proxy for each region needs five ports, and one ordinary setting in the node. Giving each
region its own loopback address tells the proxy where a connection goes, and leaves the user's port
range to the clients.

**Timing.** One-way lateness in µs at the median, and the emulator's CPU in cores. One run of 300 probes
each, on a 32-core virtual machine that others kept at a load of about 22, with
`cargo test --release -p quorate-lab -- --ignored --nocapture`.

| | idle | 100,000 messages/s | 1 Gbit/s | 2,000 connections |
|---|---|---|---|---|
| Tokio's timers | 1,216 | 929 (1.56) | 968 (0.46) | 1,201 (1.03) |
| One `timerfd` for each worker, on a 50 µs grid | 190 | 154 (2.20) | 152 (0.54) | 182 (1.28) |
| **and the delay counted from the kernel's receive stamp** | 137 | 101 (2.25) | 101 (0.53) | 126 (1.45) |
| and waking 200 µs early, to sleep again briefly | 104 | 114 (2.27) | 96 (0.60) | 114 (1.48) |

The p99 of the chosen row was 0.3 to 1.2 ms. In all rows it followed the machine's load, not the design.
Tokio's timers would have spent 2 to 3.5 ms of the commit's 5. Waking early is in the commit "Time bytes
from the kernel's stamp…", and the next one removes it: 30 µs at best, for twice the timer calls.
We did not subtract a constant to centre the error, since a benchmark could then beat the floor.

**A wrong guess.** The first probe timed round trips, found them 0.6 ms late, and we blamed the emulator;
neither improvement moved that by more than 0.2 ms. Half of it was the probe's own two ends waking from
idle, which the ends of a real network do too. The probe now stops the clock when the receiver's kernel
has the byte. The same cost is in every commit's time over the floor.

**Loss.** A proxy cannot drop a packet: dropping bytes would corrupt the stream, and closing the connection
is not what loss does. So it models the delay that TCP's recovery causes. A trial on real machines had shown
what matters: at 1% loss on a 65 ms link a lone request's p99 was 355 ms, because a lost last packet
waits for a timeout. The model gives 65 + 265 = 330 ms. It leaves out congestion control, so it flatters
bulk transfer under loss; `docs/emulator.md` says so.

**A stalled disk** (reasoning only). A FUSE folder or a throttled cgroup needs privileges, and a seccomp
filter or FUSE would slow every sync of every run. A switch in the node would be a test hook in
production code. A parent may trace its child, and tracing one thread costs nothing until it is used.
Stopping that thread at any moment could catch it holding the protocol's lock, which is a pause and not a
stall, so it is stepped to its next `fsync`. The price: the demo knows the thread's name.
