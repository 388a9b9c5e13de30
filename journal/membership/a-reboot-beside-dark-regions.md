# A reboot beside dark regions

*No default can spare the operator here without giving up a promise, so known issues 130 and 261 stay.*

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
