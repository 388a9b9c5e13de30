# Bug 6403: a backup takes the operator's expiring credentials

**Found by** an independent test of what Quorate assumes about S3.

**How it showed.** An operator who had signed in for an hour changed the retention. When those credentials expired, the backup stopped, although every node had valid ones.

**The cause.** `backup start` copied the command's `AWS_` variables into the map, where they outranked the nodes' own.

**The fix.** From version 14 the command sends no secret, and [each node uses its own](../storage/the-backups-secrets.md). A cluster at version 13 behaves as before, until `quorate cluster upgrade`.

**The test.** `the_nodes_use_secrets_of_their_own_and_store_none`.
