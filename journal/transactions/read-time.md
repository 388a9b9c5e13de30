# Reads at an earlier time

*A `read_time` executes logged entries over a kept checkpoint, so that a write stores nothing for it.*

Keeping each entity's old versions would add a row to every write, and a deletion an hour later. The vote log already has the entries, and a snapshot of RocksDB costs only the
rows that compaction must keep. So the store keeps [a few snapshots](../storage/the-steady-state.md), and drops one as soon as the log no longer reaches it. A group that is newer than all of them begins empty.
The digests prove that a snapshot lies on the way to the present state, which rules out a copy that has been repaired since. A node that lacks the history says so, and the next region is asked.

## The time in a reply

A read at a reply's time should give that reply again.

| The reply's time | What goes wrong |
|---|---|
| The node's clock | A commit with an earlier stamp may still be under way, and shows up in the second read |
| The group's version | It is exact, but may be years old, or 1 µs after 1970. Node's library takes it for the present |
| The newest version among the results | It can be before a write to another entity that the client has just made |
| **The group's version, or ten seconds ago if that is later** | A lookup reads the head as well, which is in the same record |

A write gets its slot within 4.5 s of being sent, so what a current read has not seen has a later stamp than that. That was too little, and it is twenty seconds since [bug 1840](../bugs/bug-1840-a-reply-has-a-time-in-the-future.md).

The first idea was to append a second `batch` with only the time, since protobuf merges them. But protobuf.js is known to keep only the last, so the time is spliced into the one batch.
