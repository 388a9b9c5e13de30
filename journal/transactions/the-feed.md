# The feed

*A feed of all changes is a question about the present state. It needs no log and no index, since each group already records its recent changes.*

**The problem.** A search engine could not hear of every write. A watch must name its groups, so it never hears of a new user, and an export has no "since".

## What the nodes keep

| Option | What came of it |
|---|---|
| A stream of the vote log's entries | Not built. Entries are not executed, so they have no results of transforms. A slow consumer would hold the log or lose writes, and a replica that has installed a state has no entries |
| Only root keys, and the consumer queries each group | Not built. That is a transaction for each write, 250,000 a second, and each would take a lease on a mailbox |
| **Which entities are above a closed time?** | Built. Any replica can answer, and nothing is kept for a consumer |

A replica closes the present time, and applies what it knows of. Then only an intent on its disk can add a version up to that time, so the page's time is lowered to below each one.
It also passes a barrier, at the same time. Completeness does not need that, but without it a second replica could show an older state than the first. With it, a consumer applies lines in order and compares no versions.
The time that nodes keep closed by themselves would cost no round trip, but it is so old that every pass would repeat many seconds of changes.

## Which entities have changed

The first design asked for a declared index on `__version__` for each kind. Every write would pay for that, a feed of all kinds would be impossible, and each visit would make a cold seek for each kind.

A group already names its recent changes, for checking queries at commit. That record has slots and no versions, but versions rise along it. So the feed walks it from the newest, and stops at the first entity that is not above the consumer's time.
That fails in the commonest case: after five idle minutes, a write clears the record, and nothing says how old the forgotten changes were. We tried to infer it from the record's stamps, which is wrong when versions are ahead of stamps.
So the node's ledger keeps two pairs of a slot and a version for each group: the last state seen, and the earliest that the record still reaches. The second depends on no consumer, so several can share it.
In the test, a new message and a deletion in a mailbox of 400 take fewer than eight reads and no scan. Where neither rule reaches, the kinds are scanned, which is slow and still complete.

## The position

One time for a whole range would let one stopped group or one busy shard hold up all. So the position has a time for each shard, about 11 bytes each, and a page asks up to 128 shards at once.
With equal room for all of those, a busy shard would have got 16 KB in each lap. Shards whose last page was full now share 2 MB among themselves.

Three traps were found by reasoning, before any test.

- **A crash during the first copy.** The consumer has stored an entity, loses its position, and the entity is deleted. A second copy would never mention it. So a group always begins with a reset, also an empty one.
- **An empty group has no key,** and after a refill not even a known project. Its reset may therefore reach another project's consumer. The id in the feed is a hash of the cluster, the project and the group, which says nothing about a key.
- **A client's time must never be closed.** A forged position would lift a shard's floor for good. Each page closes the node's own time, and the position can only lower the result.

The feed is a field of `ScanGroups`, and no method of its own. A new method would have had to be kept from older nodes by every gateway.

## Figures

These are from `scripts/follow_mail.py --rounds 2 --seconds 15 -- --writes 200 --users 500 --mailboxes full`, with 256 shards. The build had optimisation level 1, and the machine was heavily loaded, so they show only the order of size.

| Run | The nodes' CPU for an operation, without and with the feed | A line's delay: p50, p99, longest |
|---|---|---|
| 1 | 704 and 742 µs | 0.69, 1.42, 1.56 s |
| 2 | 678 and 747 µs | 0.66, 1.35, 1.50 s |

The mailboxes fitted in memory, and the load was far below half of saturation. The copy ended equal to an export.
So did the copies of two projects in a run of the independent check with TLS, tokens and 26 faults, whose consumer was killed every few seconds.
Two runs with three regions, few kinds of faults, and nearly all hostile clients passed too. Two others failed before the comparison, on a machine with two to six times as many runnable threads as cores.
One broke the promises of a calm spell, as did a control without the feed. In the other, an order that a fault needed timed out, and that had no control.

**Not built.** A page is evaluated once, and not twice as a read is, so a bit that flips in it or in the ledger goes unnoticed. A consumer that is far behind does not use an index on `__version__` where there is one.
