# Checking the rebuilt node and its new store

*The check with workers that vary, two faults that it and a review of the tests found, and a wrong guess.*

2027-01-02

## The problem

The node was rebuilt as workers that share nothing, and its store was replaced by a vote log and checkpoints. The
[independent check](independent-check.md) still passed, but that said less than it seemed to. It ran every node with the same number of
workers, often one. Each client had one connection to a node, so a transaction's calls all met the same worker. And its faults of disks
had been written for files that grow, while the vote log overwrites files that were filled with zeros beforehand.

## What the check does now

| Change | Why |
|---|---|
| Four partitions. Nodes begin with unequal numbers of workers, and every start changes a node's number | Nothing on the disk, in a message or in a transaction's id may depend on that number |
| Each call takes one of four connections at random | A transaction is kept by one worker, and its calls may arrive on any |
| On half of the full disks, overwriting fails too | A vote needs no new room until its segment ends, so a short fault would miss the log |
| Damage avoids the zeros at the end of a file | Most of a young segment is zeros |
| A node that reports a bad block, although none was planted, fails the check | The store now repairs those quietly |
| A run counts the power cuts that tore the log, the full disks that refused a write, and the damage that was noticed | The next change to the store could make a fault harmless without anybody knowing |

The judge of `call-orders` excuses one answer if the transaction's home may have restarted, which it learns from a redialled connection.
Adding up the dials of four connections would have excused more. So it still watches only the connection that began the transaction.

To see whether a power cut still has teeth, we made the preloaded library skip every sync of the vote log. The first storm failed.

## What it found

**A node without shards never recovered from a full disk.** Its disk filled while it stored a token. The store then refuses all writes, and only
a new process may use it. But the node learned of such a failure only from its workers' syncs, and a node without shards has none. It stayed
unready for good. We could have reported the error at each of the callers that write a value of the node's own, but the store's background threads can
fail too. So the node now asks the store twice a second whether it is still writable. Our tests of full disks had all used nodes with shards, under load.

**The space of a forgotten shard sometimes stayed in use.** This came from reviewing the tests, and not from a run. A test of it had failed twice
on the new store, and had been given a checkpoint that keeps different shards' values in different files. In its earlier form it failed in 7 of 32
runs. Garbage collection looks at a quarter of the blob files, and a quarter of three files is none. A store that has more garbage than values, and
few values, now collects all its files. The earlier form of the test then passed 50 times in 50.

## A wrong guess

On a starved machine the calm spell failed: ordinary calls were refused with `call/turn`. The workers were running for 6% of the time, and waiting for a core
for 70%. Admission control charges a connection for the time on the clock, so we guessed that preemptions were putting honest connections in debt.
We built a version that charges processor time, and ran three clusters side by side, with about 1.25 cores each:

| Node | Groups with a refused or unanswered call |
|---|---|
| Before the rebuild | 9 |
| After it | 151 |
| After it, charging processor time | 146 |

The guess was wrong, and that change was dropped. The likelier cause is that a worker is one thread, and gets one thread's share of the cores beside the
expensive applies, where the old node called more threads when it was late. We did not test that. **The new node copes worse than the old one
when a whole cluster has about one core.**

## Left open

- Every partition and every worker redials a silent peer five times a second by itself. A node with four partitions and three workers makes about 160
  attempts a second when all its peers are silent, and on a starved machine a slow relay in front of it never caught up with that, in three runs of four.
- The loop that reads a checkpoint's cut back from RocksDB's tables has lost the test that overlapped two flushes. Only checkpoints flush now.
