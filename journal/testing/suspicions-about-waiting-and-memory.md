# Suspicions about waiting and memory

*What became of the suspicions that reviews of the protocol and the workers left.*

Independent reviews of the protocol and of the workers ended with suspicions that they had not reproduced. This is what became of each.

| Suspicion | Verdict |
|---|---|
| A vote is missed without a gap during a salvage | True, and a stale read. Fixed as [bug 540](../bugs/bug-540-a-claim-that-crosses-a-salvage-allows-a-stale-read.md) |
| A replica that is short of memory decides one slot a second | Fixed earlier: `catch_up/a_replica_that_is_short_of_memory_keeps_up_with_a_small_group` |
| One shard's stuck groups fill the window of all | Fixed earlier: `recovery/the_stuck_groups_of_one_shard_hold_up_no_other` |
| A page waits for half an hour | Fixed earlier, as [bug 480](../bugs/bug-480-a-page-that-waits-for-half-an-hour-stops-the-node.md) |
| A repair costs votes | Fixed earlier: `damage/one_of_three_repairs_gives_way` |
| A recovery waits for paced applies | Not so. What a recovery waits for is applied as the cluster's own work, which has no share: `catching_up_is_never_paced`. By the code it can wait for one apply in each group that was queued before that. A project's own applies do lag on a strained node, which is what its share means |
| A group that is written faster than a link carries never catches up | No bug. No replica can take in more than its link carries, its reads go to other regions, and slowing the writers would make them wait for a slow region. If its vote is needed, they do wait |
| A reply from another worker or node is not counted | True, but most of the memory was the allocator's. See [bug 542](../bugs/bug-542-large-replies-take-gigabytes.md) |
| One dark bulk connection goes unnoticed | Fixed earlier: `a_link_ends_when_one_of_its_bulk_connections_is_dark` |
| Many small projects fill the table of transactions | Fixed earlier, with [bug 215](../bugs/bug-215-callers-that-hang-up-fill-the-table-of-transactions.md): a full table never refuses to begin one |
| A transaction's later reads wait for 60 s | Fixed earlier, with bug 102 |
| The snapshots of open transactions have no line in the table of memory | True. They are bounded, and the table now has the line |
| The pool `quorate-store` never tries again to start its thread | True by the code. Its callers now check it every second. No test can make a thread fail to start, so none shows it |
| A paused `AllocateIds` keeps its worker's ids | True. Fixed as [bug 544](../bugs/bug-544-a-paused-call-keeps-its-workers-ids.md) |

We also tried to break two earlier fixes. That of bug 485 broke, as [bug 545](../bugs/bug-545-an-unwell-leader-asks-only-its-nearest-peer.md). That of bug 486 was only read. A caller that is cancelled while it finds out whether the node is ready wastes that work,
so a chain of such callers could delay a probe. Each must be cancelled in time, since the first answer serves all who wait, and we did not try to build one.
