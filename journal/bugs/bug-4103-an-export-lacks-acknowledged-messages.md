# Bug 4103: an export lacks acknowledged messages

**How it showed.** An independent test of the operator's tools committed 2,000 queued messages, and then began an export. It exited 0 with 505 of them.

**The cause.** An export reads entities, and a message is one only once it has arrived.

**The fix.** An export first makes a scan of the kind `__outbox__`, over the whole project, also for a `--part` or a key. Behind each shard's barrier, that looks only at the groups that are unfinished or unsettled.
It then waits until each outbox has no letter as old as the newest that it found, so a busy sender does not hold it up. If it cannot, the export fails, and names the group.

| Option | Why not |
|---|---|
| The wait of [a reset](bug-3850-a-reset-leaves-acknowledged-entities.md) | It reads one node's store, and waits for an outbox to be empty |
| A path under `/admin` | An export needs only a project's token |
| Export the letters themselves | A receiver may be read before its sender, and the letter arrive in between |

**The test** is `an_export_has_the_messages_that_were_queued_before_it_began`.

**The cost.** A barrier in every shard, also for one key. In three runs of the demo, exporting one entity took 0.15 s with 16 shards and 5.0 s with 2,048, against 0.02 s without the wait.
An export of one group now fails beside a shard or a group that cannot be read, unless it is given `--no-wait`.

**At version 12** a replica could not answer this scan, so the command only said that messages might be lacking. That ended when [nodes stopped running at that version](../membership/leaving-version-12.md).
`an_export_waits_for_queued_messages_in_a_cluster_from_version_12` looks for that remark, and not for a missing message.

A wait without that scan was weighed: list the groups, and read each outbox as a courier does, which version 12 can answer. It costs a current read for each group, and misses a sender that has no entity. So the remark would have to stay. Messages that are queued during an export are [bug 4972](bug-4972-an-export-lacks-the-messages-that-are-on-their-way.md).
