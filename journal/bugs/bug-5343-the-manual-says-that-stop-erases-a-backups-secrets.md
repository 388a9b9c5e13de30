# Bug 5343: the manual says that `stop` erases a backup's secrets

**Found by** an independent test of the operator's tools.

**How it showed.** After `quorate backup stop`, the store's secret was still in the nodes' vote logs. The manual said that the cluster keeps it "until `stop`".

**The cause.** The settings are a section of the cluster's map, which is written as any group is. Removing the section is one more write. The earlier ones stay in the logs until those are trimmed, in the store until it is compacted, and in any copy of a disk.

**The fix.** At first we only corrected the manual. From version 14 the map has no secret, and [each node has its own files](../storage/the-backups-secrets.md). What earlier versions have stored is not erased, so those credentials need one last revocation.

| Option | Why not |
|---|---|
| Trim the logs and compact the store at `stop` | A node that is down keeps its files. The logs also hold all groups' votes and history |
| Encrypt the section under a key in a file of its own, and delete that | Every node must get that key, so it would need a second way to replicate. Nodes of version 12 must read the section too |

**The tests.** `the_nodes_use_secrets_of_their_own_and_store_none` searches the nodes' folders for both secrets. `an_upgrade_takes_the_secrets_out_of_the_map_once_every_node_has_its_own` begins with a cluster of version 13.
