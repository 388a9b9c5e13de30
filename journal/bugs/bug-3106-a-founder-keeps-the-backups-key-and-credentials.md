# Bug 3106: a founder keeps the backup's key and credentials

**Found by** reading the documents, which admitted it.

**How it showed.** `restore.json` stayed at every founder, with the backup's key and credentials.

**The cause.** Nothing removed them.

**The fix.** At first a founder took them out of the file once all founders had restored their shards, which needed the right to write it. Now the file never has them, and [each founder has its own](../storage/the-backups-secrets.md).

**The test.** `founders_restore_a_cluster_with_secrets_of_their_own`.
