# Bug 506: the only execution in reach is wrong

**How it showed.** A replica executed a slot wrongly. Before any other execution was heard of, each of the other four went dark, or took that replica's state because it was damaged, behind the trimmed logs,
or in reach only of copies that had no entry to send. The wrong state was then served, and no repair took it back. If all five took it, nothing was even logged.

**The cause.** A second execution needs the state before the slot, and its entry. A replica that had installed a state had neither. So the fix for [bug 501](bug-501-a-group-waits-for-a-second-execution.md)
let one execution count as a last resort, and five equal copies counted too.

**The fix.** Every state carries what is needed to execute its unconfirmed slots again. Each apply stores its entries, and the earlier values of the rows that it changes, in rows of the group itself
(`storage/src/group/undo.rs`). So they are in every checkpoint and every transfer, and no trimming of a log takes them. They are deleted once their slots are confirmed.

When an answer waits, a replica that has only installed the state **rechecks** it (`protocol/src/group/recheck.rs`). It takes those slots back in memory and executes them itself. If it arrives at the same digests, it
is a second execution. If not, it stops the group. The last resort and the rule of five equal copies are deleted, and so is all that guarded them. That also ends
[bug 508](bug-508-a-replica-that-cannot-catch-up-blocks-the-last-resort.md) and [bug 630](bug-630-a-stop-goes-unheard-while-a-load-hangs.md).

| Option | Why not |
|---|---|
| Send only a confirmed state, and the entries after it | A damaged replica's head may be beyond that state, and no head may fall. The sender would have to keep the state through restarts anyway |
| Keep the entries until they are confirmed | It helps a sound replica that is a little behind, but not a damaged one |
| The one replica executes the slot twice | A fault of that machine repeats itself |
| Store a slot's rows only once it is confirmed | It would end [bug 505](bug-505-a-restarted-node-refuses-a-snapshot-read.md) too, but changes every read and every apply |
| Stop the group | That was bug 501 |

**The tests** are `a_wrong_execution_is_not_served_when_no_other_is_in_reach`, `a_wrong_execution_is_not_served_by_replicas_that_cannot_reach_it` and `five_copies_of_one_wrong_execution_are_not_served` in the simulator,
`rechecks.rs` among the store's tests, and `copies_of_an_execution_that_they_cannot_repeat_stop_their_group` with real nodes.
The simulator now excuses a wrong answer only if an operator has chosen that copy. Its rechecks can go wrong like any other execution.

**The cost.** The store has format 9, and the protocol has version 9. [docs/results.md](../speed/results-up-to-c64d4c4.md#the-later-fixes) has what it cost together with other fixes.

- Each apply reads the rows that it replaces once more, and writes them and its entries a second time. That is usually one more key for RocksDB.
- Large writes beside open transactions take more memory. In one drill a node's peak rose from 673 to 1,031 MiB ([details](../testing/promises-and-verdicts.md#the-runs-of-eea67d5-and-7751d7f)). Most of that was [bug 840](bug-840-threads-keep-large-blocks-that-were-freed.md), and the peak is now 532.
- Undo rows count as changes in memory, so checkpoints come up to twice as often. With `cache_mib = 16` one then came within the first megabyte of writes, and the examination's script for
  bug 177 found only one segment where it needs two. We raised that limit for caches of under 24 MiB from 2 to 3 MiB. With its precondition removed, the script had not shown the bug either.
- A group keeps its undo rows, with any entities that it has deleted, until it is confirmed ([bug 671](bug-671-a-quiet-group-keeps-what-it-has-deleted.md)).
- A wrong execution that used to be served now stops its group, until three right executions are in reach or an operator chooses a copy. If all copies are wrong, the operator can choose only a wrong one.
- A replica whose own recheck goes wrong stops the group for itself, until two other executions have confirmed its copy.
- A transaction that fails its checksum can be rechecked only by its voters, which is [known issue 670](bug-670-a-commit-that-replaces-very-much-cannot-be-rechecked.md).
