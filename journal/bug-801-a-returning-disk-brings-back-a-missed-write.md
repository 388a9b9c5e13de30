# Bug 801: a disk that returns brings back a write that a read has missed

**This bug is open.** It is what remains of [bug 774](bug-774-a-late-write-leaves-a-cache-stale.md), and the first fix of that had it too.

## How it showed

An independent review wrote two scripts. In both, a leader is cut off and votes alone for a write, which fails. Its replica then recovers on another disk, and a current read misses the write while all five regions are well.
In one script the replica is then rebuilt on its old node, which still has the shard. In the other, the node gets a copy of its old disk. The write then applies, so a cache that kept the read's result is stale.
No acknowledged write is lost, and the replicas agree. Any write to the group in between prevents it. The case has not been run with real processes.

## The cause

A read that has heard all four peers lately asks for no fence, because no replica holds a vote that it does not know of. But a disk that has been replaced may hold one. If that disk recovers later, it keeps its own votes beside those that it copies.

## What was tried

| The attempt | What came of it |
|---|---|
| Hearing all four peers counts only if the head's ballot and the leader's are of present incarnations | It was built, and mends both scripts. But the write still applies if its leader came between those two, and a third script showed that. And after every reboot or move, each group that the node led needs an empty entry at its first read. In the simulator that read took 140 ms instead of none. It was dropped |
| The same, but each entry names the table of holders, so that any change of a holder calls for a fence | By reading it is complete. It costs more still, and changes the format of entries. It was not built |
| A disk drops its undecided votes if another disk has served since | It costs reads nothing, and is as safe as an empty disk. But those votes can be the last copy of an entry after damage or in a salvage, and a recovery has no list of its own groups. It was not built |

**The test** is `known_issue_801_a_disk_that_returns_brings_back_no_write_that_a_read_has_missed`.
