# Bug 670: a commit that replaces very much cannot be rechecked

**This bug is open.** It is what the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) leaves of [bug 501](bug-501-a-group-waits-for-a-second-execution.md). It gives no wrong answer.

**How it shows.** One entry overwrites or deletes over 32 MiB of entities. Only one replica in reach executes it, and the others in reach take that replica's state before it is confirmed, because they are damaged or behind the trimmed logs.
The group then answers `UNAVAILABLE` until a second replica executes the slot, or an operator chooses a copy with `quorate diverged keep`. It is not listed as stopped meanwhile.
The same holds for an entry with a transaction that fails its checksum, since a recheck cannot tell whether the other replicas had the same bytes.

**The cause.** A recheck needs the earlier values of the rows. A commit of a few kilobytes can delete 512 MiB, and an apply holds its changes in memory several times over. So it keeps none beyond that limit.

**The fix to try.** Write the earlier values in pieces before the apply, as a transfer stages its pages.

**The test** is `known_issue_670_a_commit_that_deletes_very_much_can_be_rechecked`, in `crates/storage/tests/store/rechecks.rs`.
