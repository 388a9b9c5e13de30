# Bug 3106: a founder keeps the backup's key and credentials

**Found by** reading the documents, which admitted it.

**How it showed.** `restore.json` stayed at every founder, with the backup's key and credentials.

**The cause.** Nothing removed them.

**The fix.** A founder takes them out of the file once all founders have restored their shards, since those on one machine may share it. Deleting the file would break a repeated `cluster create`, and needs the right to change `/etc/quorate`. The unit for systemd lets the node write that one file. A node that cannot write it warns. The copy on the machine that ran `cluster init` is the operator's, like the key.

**The test.** `founders_restore_a_cluster_and_then_keep_none_of_the_backups_secrets`.

**The cost.** A second restore needs a new `cluster init`.
