# Bug 9251: a backup is called whole while a node writes beneath a lost mount

**Who found it.** An independent test of the operator's tools.

**How it showed.** One of three nodes lost its mount of the backup's folder as a new copy of a small shard fell due. `backup wait` and `backup status` succeeded, and the restore failed.

**The cause.** After each write, a chain checked that the file before it exists. That was skipped for any file that holds a whole base, although only a shard's first file and a break have no file before them. The one unchecked file made the folders, and every later one found its predecessor there. The keeper copied the reported ends into the tally without looking.

**The fix.** There are two rules.

- A writer finds the file that it continues beside its new one, or else the label. In a folder it looks for the label before it writes too, since nothing would ever erase a file beneath a mount.
- Whoever takes an end from another node has seen it in the store. A round reports eight bytes of its last file's random id, and the node that has asked reads those. A mere test of existence would not do, because an old copy of the folder goes on with the same numbers. If the file is not there, the next region makes the round. The asking node then does not accept its own round, since it cannot tell whose folder is the wrong one.

A node that has given a shard up still trusts its own view when it saves that shard's last entries. It has the writer's check, but an old copy of the folder would deceive it.

**The test** is `a_new_copy_that_falls_due_beneath_a_lost_mount_is_an_error` for the first rule, and `what_a_node_writes_to_a_copy_of_the_backup_does_not_count` for the second.

**The cost.** Each increment that another node has written takes one more small read, and each `backup wait` one for each shard. Those reads hold no thread. A write to a folder reads the label once more.
