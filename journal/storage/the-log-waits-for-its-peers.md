# The log waits for its peers

*The log is kept for as long as a peer is away or behind, and the disk has room.*

## The problem

The log was kept for an hour, or for less in a small store: one of 130 MB kept about 85 s. A region that was away for longer copied every stale mailbox whole,
1,122 times the bytes that it had missed. Yet a day of a node's log is about 150 GB, on a disk of 4 TB that is half empty.

## The options

| Way | What stands against it |
|---|---|
| Always keep a day | Every node pays the space, and keeps deleted mail for a day, for an outage that is rare. The folder of a small store would be many times its data |
| Keep it from each peer's cursor | A cursor is a batch's number, and the log has no index from those to its positions. It also stands still until *all* of a shard's groups have caught up, so it is no more exact than a flag |
| **Keep all of it while any peer is behind** | It also keeps the hour from before the outage, which is small beside a day |

None but the last was built.

## How it works

Each pong says whether its sender has anything to catch up on. A host needs its log unless every holder of its shards has been heard, and has said no, for five seconds.
Without that delay the log would go in the moment between a peer's return and its first summary. The log may then take whatever leaves a quarter of the disk free,
for up to a week. It gives way as the data grows.
On a fuller disk it still gets a sixteenth of the room: the first rule kept nothing for a small store beside 20 GB of free space.

Three things that the first sketch had missed:

- A node that restarts during the outage trimmed its log before the protocol had said anything. What an earlier run has kept now stays until each partition has spoken, or for a minute.
- Segments were sized by the usual limit, so a small store would have had tens of thousands of open files. They now grow with the log, and take at most an eighth of the descriptors.
- 150 GB would have been deleted in one round, and [votes' syncs wait behind that](a-stall-every-five-seconds.md). A round now deletes 256 MB.

## What was not run

A day. The store's test keeps a hundred times its usual limit, through a restart, and a script shows when the protocol asks for that. The age of a segment is overridden by the same condition as its size.
A day's entries are read from the disk with two reads each, which was not timed on a cold disk.
