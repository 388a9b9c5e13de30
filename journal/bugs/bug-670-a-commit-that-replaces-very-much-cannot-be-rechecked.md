# Bug 670: a commit that replaces very much, or has a flipped bit, cannot be rechecked

**The first part is fixed, and so is the second, unless the bit flips at the replica that executes the write.** They are what the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) left of [bug 501](bug-501-a-group-waits-for-a-second-execution.md). Neither gives a wrong answer.

**How it showed.** One entry overwrote or deleted over 32 MiB of entities. Only one replica in reach executed it, and the others in reach took that replica's state before it was confirmed, because they were damaged or behind the trimmed logs.
The group then answered `UNAVAILABLE` until a second replica executed the slot, or an operator chose a copy with `quorate diverged keep`. It was not listed as stopped meanwhile.

**The cause.** A recheck needs the earlier values of the rows. A commit of a few kilobytes can delete 512 MiB, and an apply held those values in memory several times over. So it kept none beyond that limit.

**The fix.** Each earlier entity of over 4 KiB has an undo row of its own, to which its step only refers. If an entry needs over 16 MiB of such rows, they are written ahead of it, in pieces that wait for checkpoints as the pages of a transfer do.
The entry is then executed again, and finds them there. The pieces are not logged, because a replay writes whichever are missing. A recheck reads such a value only when its execution asks for it.

**The tests** are `a_commit_that_deletes_very_much_can_be_rechecked` and `a_group_that_is_mended_makes_up_for_a_commit_that_deletes_very_much`, in `crates/storage/tests/store/rechecks.rs`.

**The cost.** An entry that replaces over 16 MiB is executed twice. What it replaces is read twice more and written once more, up to 512 MiB, before its commit is answered, and it takes that much disk until it is confirmed.
Five nodes on five busy cores, one of which was killed meanwhile, stored 436 MB and deleted it in one commit. Each figure is of a single run.

| `cache_mib` | The commit, before there were undo rows | The commit now | Highest peak of memory before | Highest peak now |
|---|---|---|---|---|
| 512 | 2.4 s | 5.4 s | 741 MiB | 1,182 MiB |
| 64 | 1.0 s | 8.1 s | 548 MiB | 775 MiB |

**The flipped bit.** In the same position, a group also waited if a transaction of an unconfirmed slot failed its checksum. A recheck could not tell whether the other replicas had the same bytes, and gave no opinion.
For a while a store kept a fingerprint of each vote for such an entry, and a recheck executed the entry if its replica had voted for the very same bytes.
Since the fix of [bug 1015](bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md) no replica votes for such an entry, so none is ever chosen, and those fingerprints are gone.

The test is `a_replica_can_recheck_a_flipped_bit_only_if_it_has_executed_that_itself`.

**What is open.** The group still waits if the bit has flipped at the only replica in reach that has executed the slot, and the others have copied its state. `known_issue_670_a_flipped_bit_can_be_rechecked_by_a_replica_that_has_not_voted_for_it` shows it, and is expected to fail.
No rule for rechecks can end that. The absent voters may have committed the sound transaction, and serving this state could lose an acknowledged write.
So that test has the same steps as `a_recheck_does_not_vouch_for_a_transaction_that_had_changed_in_memory`, which requires the opposite.
