# Bug 9301: pings keep a network full

**Who found it.** An independent test of the system's limits, which put all of a machine's packets through one queue in the kernel.

**How it showed.** Five machines, each with 32 links, ran at about 90% of their packets. For 4 s they carried a quarter. From 20 to 40 s later, the leases were still away or kept lapsing, and a fifth to two fifths of the writes were done. The cores were mostly idle. These are the signs of [bug 6930](bug-6930-a-large-cluster-stays-collapsed.md), but it is not proved that this is all of that.

**The cause.** Each link was pinged 20 times a second, however many pings were unanswered, and reads without a lease asked for more. Pings were two thirds of the healthy packets, so the queue that had ended the leases never drained.

**The fix.** One rule spaces all of a link's pings, whoever wants them: by half of how late the pongs are, up to 250 ms. Lateness is measured against the link's own shortest round trip, so a long path is no queue. A link on which every ping has been answered is never held back, so pings resume as soon as a cut heals. Pushed floors, which the clock also sends, are left out with the ping. Spaced pings stay on the common beat, so that links still share packets. The rule replaces the barriers' own spacing, and adds no constant.

A gateway's links already had only one ping unanswered.

| Pings are spaced by | Writes done 20 to 40 s later | Operations failed in the first 20 s |
|---|---|---|
| Nothing | 38% | 9,585 |
| Up to 500 ms | 100% | 1,176 |
| **Up to 250 ms** | 100% | 9 |

These are single runs on six cores of a busy machine. [The entry on repairs](../speed/calls-wait-for-a-repair.md#the-runs) has the repeated ones.

**What failed.**

- A limit of 500 ms made two scripts worse. A repair across repeated silences did not end in its time, and a slow client lost its turn.
- The estimate of a round trip rose by a sixteenth with each pong, so with fewer pongs it followed a longer path too slowly. A pong now counts for as much of a second as has passed since the last ping.
- A fixed number of unanswered pings was not built. Barriers keep up to 75 under way on a healthy long link, and a peer whose disk hangs drops pings, so the link would never be pinged again.

**The test** is `leases_return_under_load_after_the_machines_have_been_short_of_packets`, in the simulator, whose new fault `ration` gives each machine one queue.

**The cost.** Behind a queue, a barrier waits for up to half of the queue's length, where it waited for a quarter. A lease on a full link lapses at a queue that is up to 250 ms shorter than before. Nothing changes while pongs are prompt.

## What is left

**The case fails again at `39b74562`, on a narrower network.** The script holds each machine to about what the build's own load needs. [Shared connections](../speed/one-connection-for-two-machines.md) have brought that from 7,600 packets a second down to 4,700, and the little that is left cannot give way.
On that network, 59, 75 and 98% of the writes were done, where 80% must be. With about 7,500 packets, the same build did 98, 100 and 100%. `4e42fd93`, which has no credit, did 53% on the narrow one, and `99eddadd` did 98% on the wide one.

So no network is known to have become worse, but a nearly full one can still keep its leases away. We did not trace what fills it then. That is listed as bug 6930, and no test shows it.
