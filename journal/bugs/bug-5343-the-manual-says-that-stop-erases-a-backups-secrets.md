# Bug 5343: the manual says that `stop` erases a backup's secrets

**Found by** an independent test of the operator's tools.

**How it showed.** After `quorate backup stop`, the store's secret was still in the nodes' vote logs. The manual said that the cluster keeps it "until `stop`".

**The cause.** The settings are a section of the cluster's map, which is written as any group is. Removing the section is one more write. The earlier ones stay in the logs until those are trimmed, in the store until it is compacted, and in any copy of a disk.

**The fix** is only to the manual, which now says so, and advises revoking the credentials. The secrets are not erased.

| Option | Why not |
|---|---|
| Trim the logs and compact the store at `stop` | A node that is down keeps its files. The logs also hold all groups' votes and history |
| Encrypt the section under a key in a file of its own, and delete that | Every node must get that key, so it would need a second way to replicate. Nodes of version 12 must read the section too |

**The test.** `known_issue_5343_a_stopped_backups_key_leaves_the_disk` is expected to fail.
