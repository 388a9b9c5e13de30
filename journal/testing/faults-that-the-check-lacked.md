# Faults that the check lacked: how we missed thirty

*How our checks missed thirty faults of disks, identity, clocks and tokens.*

2027-01-01

## The problem

The outside audit of `ccf67b4` reproduced 30 faults of disks, membership, clocks and credentials, which it numbered from 15 to 48.
Several lose acknowledged writes within our published assumptions. The same code had passed the
[independent check](independent-check.md) for 2.4 hours. The judges were not the weakness: given the right faults, they report these
losses unchanged. The check never injected those faults.

| Why we missed them | Faults |
|---|---|
| **We listed a gap, and treated the list as an excuse.** The guarantees said that the check did not fill disks, change clocks, use TLS, vouch or wait for `rebuild_after_s`. Each had a test or two, with one node failing and nothing else wrong. The faults need five full disks, or a rebuild while two other disks are lost | 22, 24, 31, 40, 41 |
| **Our disk failed only in ways that the store was good at noticing.** The check flipped bits in a file chosen by its size, so it hit checksummed tables and almost never the manifest. It never cut a file or zeroed a header, and it wiped the node afterwards without asking whether it had recovered. Its reboot kept every unsynced byte. The simulator's disk only forgets what was not synced | 30, 32, 36, 37, 39 |
| **Our operator never made a mistake.** The demo wrote a correct file for every node, dropped `--create` at the right moment, never changed an address, and never started a copy or a replaced node. The simulator had no creation, addresses or shard map | 15 to 21, 23, 25, 34, 42, 43 |
| **We trusted whatever lies outside the protocol:** the bytes on a link, a browser's idea of a host, a key's name, a peer's delayed answer about the time | 33, 35, 38, 47 |
| **Every run was small and short.** No group outgrew the log, nothing was deleted in bulk, and no certificate grew old | 44, 45, 46, 48 |

There was also a quieter cause. Replication hides a node that needlessly throws its store away, until three do so at once. A judge that
looks only at clients' answers needs that coincidence.

## Options

The audit's faults need control over a node's disk and clock. These options were weighed by reasoning, and only the last was built.

1. **A small tmpfs for each node.** It gives real `ENOSPC`, but needs a user namespace, which some systems forbid, and says nothing about
   unsynced bytes. The cluster tests use it, so both kinds of full disk are tried.
2. **A FUSE file system or a device-mapper target.** It sees everything, also renames, but needs privileges and slows every write.
3. **Comparing copies of the files** from before and after a stalled sync. It needs a quiet node, and the check's nodes are never quiet.
4. **libfaketime for the clocks.** To follow jumps it reads a file at every look at the clock, and any node may be chosen, so all would pay.
5. **One preloaded library** of about 200 lines of C. It notes each write to the data folder until a sync of that file returns, refuses
   writes beyond a given room, and adds an offset to the wall clock. It needs no privileges, knows no file's format, and works with any build of the
   store. It cannot see system calls that bypass the C library. If the store ever syncs that way, the check will tear synced bytes and fail, so
   that gap cannot pass unnoticed.

Copies of nodes and new addresses need only files and the command line, so the demo itself did not change.
The check also fails now if a node calls its store damaged although the check has not damaged it.

## Does it bite?

These are all the runs against `ccf67b4`, each limited by `--faults`, at 200 to 600 actions a second on four shared cores.

| Faults drawn | Runs that failed | After | What the check reported | Audit's fault |
|---|---|---|---|---|
| `tokens` and lost disks | 1 of 1 | 2 s | A held request was served after the revocation | 41 |
| `readdress` | 1 of 1 | the first storm | No node became ready | 18 |
| `clone`, `kill` | 1 of 1 | 38 s | A healthy node could reach no majority after its clone had gone | 20 |
| `power-cut`, first version | 0 of 2 | | | |
| `power-cut` | 1 of 1 | 13 s | A torn write was taken for damage | 37 |
| `last-copy`, the node off for 14 s | 0 of 1 | | | |
| `last-copy`, the node off for 20 s | 1 of 1 | 69 s | Acknowledged writes were lost | 24 |
| `damage`, every file equally likely | 0 of 2 | | | |
| `damage`, every kind of file equally likely | 2 of 2 | 65 s and 183 s | A read showed no prefix of the log, and a node never recovered, each after a cut manifest | 30 |
| `full-disk`, first version | 0 of 2 | | | |
| `full-disk` | 2 of 5 | 1 and 4 storms | A node exited when its disk filled while it started | new |
| `clock`, `cut` | 1 of 1 | 38 s | A valid commit got `FAILED_PRECONDITION` | new |
| `rebuild` | 0 of 1 | | | |
| `revenant`, `heir`, `moves` | 0 of 1 | | | |

**It did not find 31 or 36.** By our reading of the code, fault 31 needs a flush just after a failed write, which takes far more bytes than the check writes.
Fault 36 needs one of a few sectors. Both have tests of their own, which [the guarantees](../../docs/guarantees.md) name. A Go test now
fails if a name in that table stops existing.

## What it found in the fixes

Against the present write-ahead log, we made the library skip that log's `fdatasync`. The first storm of power cuts then failed. Without any such help,
the check found these faults in the day's first fixes. Each has been fixed since.

- A node read its machine's clock only when it started. Regions whose clocks had been wrong at different times thus added up to a wrong majority,
  and a write was stamped six hours in the future although every clock was right by then. The check now judges timestamps after each storm with wrong clocks.
- After every node had restarted, a node with a right clock took the time of two slow regions, and a new transaction got `UNKNOWN`.
- The rule that keeps copied clusters apart took one old disk for such a copy, if that node and its peers had each been wiped since. The node never recovered.

One run failed by a fault of the check. It started `quorate verify` 135 ms after a heal, and `verify` rightly said that a node did not answer. The check now first
waits until `quorate status` hears every node, and still runs `verify` only once.

## Wrong guesses

- We thought that holding the next sync and then killing the node would tear its log. That sync usually covers one small record, and a torn one looks like
  a short file. The check now often waits for a large write.
- We thought that choosing files evenly would reach the manifest. Two runs with 49 damaged files found nothing: a store has dozens of tables.
- We first required every node to refuse a revoked token once the command had named no silent member. A retired node then served a snapshot read.
  A retired node that has never been told cannot tell itself from a member that is cut off, and members serve snapshot reads without a majority.
  The command names such nodes, and the check now excuses exactly that: a snapshot read, at a node that was named, and has never logged its refusal.
