# Variations on operators' slips and on credentials

*What an independent review tried with real nodes, and the five bugs that it found.*

An independent review tried the fixes for old disks, salvage and credentials on local clusters of real nodes at `7751d7f`, in other orders than their tests use. Its scripts were not kept.

| What was tried | Result |
|---|---|
| Eight clusters of five or ten founders, for four minutes each. Cuts, restarts, old and empty disks, clones, moves, retirements and revocations came in random order, under checked reads and writes | No lost write, stale read or revoked token that worked. One displaced node took 130 s to return, while the starved test network was timing out |
| Twelve clusters that were each salvaged three times, with kills and wipes amid the salvage and lost disks put back | Nothing |
| Nodes replaced while a survivor was off, with and without a salvage | Bugs [850](../bugs/bug-850-a-lost-disk-retires-a-survivor.md), [851](../bugs/bug-851-a-restart-lets-a-lost-disks-map-win.md), [853](../bugs/bug-853-a-node-refuses-the-only-peers-with-a-newer-map.md) and [854](../bugs/bug-854-an-empty-node-takes-a-lost-disks-map.md) |
| As the holder of a revoked token: the schedules of bugs 710, 711 and 715, three times each | No final revocation was undone. The races of 710 and 715 are narrow, and the runs were not shown to catch them without their fixes |
| As a stranger: 18,000 idle, unfinished or garbled connections to both ports of all nodes, while links broke and nodes rebooted | All nodes served within 1.3 s each time |
| As the holder of a retired node's files, after the fix of 853: a recovery token, offered to a node that had missed its joining and was then wiped | The token worked nowhere, and was never listed |
| A damaged inode for each kind of file in a store, and slow failures of 10% to 60% of all reads | [Bug 852](../bugs/bug-852-a-small-unreadable-file-keeps-a-node-out.md). No sound store was set aside |
| The loads of bugs 731 to 733 at a node with eight workers, and five layouts of mounts for 776 | Nothing |
