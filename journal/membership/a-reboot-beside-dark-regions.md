# A reboot beside dark regions

*A planned reboot needs no operator. After a power cut, no default can spare one without giving up a promise.*

With five regions, one dark region and one reboot need nobody, and nor do two orderly reboots. What is left is one dark region and two power cuts ([bug 130](../bugs/bug-130-two-reboots-beside-a-dark-region-stop-four-regions.md)),
and a reboot while only a bare majority is up ([bug 261](../bugs/bug-261-a-reboot-beside-two-dark-regions-waits-for-an-operator.md)). The nodes in reach then see exactly what they would see if the rebooted ones had chosen a write with the dark regions, and had been rolled back.
We looked again for a safe default. All of this is reasoning.

| Idea | What goes wrong |
|---|---|
| Keep the durable counter in the data folder, bound to its inode and time of birth | That tells a copied folder, but a volume's snapshot keeps both |
| Keep it on any other device, if there is one | A machine's snapshot restores all its volumes. Only the operator knows what is never restored |
| Once a region has been dark for long, each node leaves word that it will tell its peers before it votes with that region again | It covers power cuts too. But if those peers are then destroyed and the region returns, three sound disks serve nothing, and no operator can help. That is [bug 460](../bugs/bug-460-a-restart-waits-for-the-witnesses-of-its-stop.md) at every outage |
| The same, but the word lapses after some minutes, and a restarted node waits that out | An acknowledged write would then rest on the peers' clocks, which a paused machine stops |
| Serve after a wait, if no dark region has come back | It is a vouch that nobody has given, and loses the write silently |

`durable_counter_dir` ends both, and `quorate vouch` ends one wait.

## An announced reboot

A token at every stop had been built and taken out, because a node that is merely *restarted* would have voted at once, and must now wait for its witnesses (bug 460). We had overlooked that this price is not paid by a node whose
machine goes down: it loses its counter, and has to wait for peers anyway. It only needs to know which stop this is. The unit asks `systemctl is-system-running`, and sends `SIGPWR` before `SIGTERM`. The chart has durable counters, and needs neither.

So a planned reboot beside any dark minority now needs nobody, with three, five or seven regions, and nor does a planned reboot beside a dark region and a power cut. With three regions, *every* reboot beside a dark region had needed an operator.

**Why it is safe.** With 2*f* + 1 regions, call *f* witnesses a jury. A disk with the token has every vote unless its region has voted since, and each way to vote again leaves a trace in every jury.
An ordinary recovery records at *f* + 1 of the 2*f* peers. A recovery by the token records at another jury, and there are at most 2*f* − 1 witnesses, since a dark region is none. A restart makes all but *f* − 1 witnesses forget the token.
Nothing here depends on the announcement: a false one costs the wait of bug 460, and a missing one that of bug 261.

The model of farewells now takes the number of regions, and the random runs announce half of their stops. The scripts are `recovery/an_announced_reboot_*`.

| Also considered | Why not |
|---|---|
| A token at every announced reboot, with three of four peers as witnesses | It would cover regions that go dark *during* the reboot. But if two of those are witnesses, not even vouching helps, where today it does |
| Count a region that was stopped in order as dark | The nodes of a cluster that is shut down one by one would leave tokens, and could not be vouched for if the last two stayed away |

**The cost.** If the witnesses go dark during such a reboot and the dark regions return, vouching no longer helps. The unit's line has not run under a real systemd.
