# The independent check: let the store state its order

*Judging millions of operations from clients' records alone.*

## The problem

Twenty million operations have to be judged for strict serializability, from clients' records alone. Faults
make that hard: requests hang for seconds, so hundreds overlap, and many writes end with no answer. A search
for a serial order is exponential in both. And a check that gives up on the hard histories passes exactly
where the bugs are.

The clients and the judges were written from the promises and the Datastore API, before there was a store to run
them on. Their author has never read `crates/`. Faults were added later from the documents, `protocol.md` among them, and the
last few by a reviewer of the recovery code.

## Options

The first three were weighed by reasoning only.

1. **Porcupine on everything.** It needs few clients for each group and few writes in doubt, so no hot groups,
   and no steady load at a paused node. It also has no place for a read that may lag.
2. **A version number that every transaction reads and raises.** The order is then known, but all transactions
   conflict, so write skew and phantoms cannot happen even in a broken store. And every read waits for every
   write, so reads that skip entries are never exercised.
3. **An increment in each write.** It conflicts with nothing, and its result is the write's place. But a write
   in doubt has no result.
4. **An increment, and an append of the write's number to a list.** Built. One read of the list at the end
   orders all writes, also those in doubt, and a count above the list's length is a write applied twice. Ordinary
   reads do not touch either. With the order known, the judge replays the writes, and gives each current read the
   earliest state that fits and that real time allows. That is complete, and there is no search to time out.

Option 4 has a blind spot: all writes touch one entity, which could hide a bug. So a fifth of the load goes to
groups with no list, five actions at a time and retired after two writes in doubt, which Porcupine judges against
the same model. So does the mail benchmark's record: 450,714 operations on 165,702 groups in one run.

Groups retire after each round, and all that is kept of one is its last audit, which every later read must equal.
The checker took 0.6 of a core and 650 MB at 2,500 actions a second; the emulator took as much CPU again.

## Does it bite?

`check/exam/teeth_test.go` runs the real clients against a stand-in with one of 18 bugs, and demands that the
right promise is named.

That says little about whether the *load* reaches the store's rare paths. So the real store was built with one
safety rule off at a time, and examined once for up to three minutes at 1,200 actions a second:

| Rule switched off | Caught after | As |
|---|---|---|
| `FreshPing` | 15 s | stale reads |
| `WaitOut` | 18 s | a stale read |
| `SkipNeedsEveryEntry` | 28 s | stale reads |
| `ThreeGoodOrAllFour` | 29 s | two orders of one log |
| `NoGap` | 75 s | a stale read |
| `FreshnessCounter` | 71 s in one run, and **not** in another | no serial order |
| `CopyVotes`, `LeaseRegionsOfEarlierSlots`, `NeverSkipHearsay`, `StillLeaseRegion` | **not caught** | |

Two things were added because of this. The `amnesia` fault plays the worst order of events for a lost disk:
with only that and old disks, `FreshnessCounter` broke 26 groups within 65 s. The run that missed it had drawn
`amnesia` once, so it is now three times as likely. And `restless` groups are busy while their users keep
moving, which was meant to catch `LeaseRegionsOfEarlierSlots`. **It did not**, nor did `amnesia` catch `CopyVotes`.
These four need races a few messages wide. A pass here says nothing about them: the simulator's scripts hold them.

Two later faults were tried in the same way. `trim` empties the logs while a region is away, so that states are installed over older
rows. With an install that skipped every row of equal *length*, it broke five groups in its first round. `stutter` was meant for
`RecoveryWaitsOutGrants`, and **did not catch it** in 17 tries. We think that a move takes longer than what is left of a lease, and
the demo cannot cut an old node off from its successor, which is in the same region.

## What it found

1. **A transaction's second read could be stale.** Found in the first eight seconds of the first run, with no
   fault at all. A read may skip writes in flight that do not touch it. A transaction's first read did so, and
   then pinned that state for reads of *other* keys. A read-write transaction was saved by its commit's
   validation; a read-only one just gave an old answer. Neither the simulator, which has no entities, nor `mail`,
   whose transactions read once, could see it. A read that pins a state now skips nothing. Test:
   `leases::a_transactions_later_reads_are_as_current_as_its_first`.
2. **`cluster add --new` failed on a busy machine**, because it gave the order before the new node had joined.
   Test: `membership::add_waits_for_a_new_node_to_join`.
3. **After a restart, a node with a slow wall clock could not commit.** On real machines, with one clock two
   hours behind, transactions 0.2 s old were answered `UNKNOWN`, "too old for its outcome to be known". The node
   had handed out ids before it had heard the other regions' clocks. It now waits for two of them. Test:
   `leases::a_node_that_starts_with_a_wrong_clock_stamps_its_first_commit_rightly`.
4. **A node that the demo had added could not rejoin**, once it was wiped and its only seed had been replaced. It now
   has every founder as a seed. Test: `membership::an_added_node_joins_again_when_its_regions_founder_is_gone`.
5. **A move's last step counted as a lost disk.** With two real losses in that second, the shard stopped for good.
   Script: `recovery/a_move_is_no_lost_disk`.
6. **`cluster replace`, and then a reboot of all other regions,** left shards waiting for each other. Test:
   `membership::all_other_regions_reboot_before_an_heir_has_its_seats`.

Each of the last two came once in 3.7 hours of storms, and in none of the hour or so of shorter runs before that.
[Their fixes](../membership/a-move-is-not-a-lost-disk.md) have a page of their own.

So three *ambushes* now play such orders of events on purpose (`check/demo/ambush.go`). Each was run alone, once,
on the commit before its fix:

| Ambush | Failed at its | As |
|---|---|---|
| `handover` | second try | **an acknowledged write lost**, which no random storm had shown |
| `heir`, one region | first | shards stuck |
| `heir`, one region or two, after the first fix | third | shards stuck: the two heirs did not know of each other |
| `relapse` | first | shards stuck: an old disk named a predecessor that had long gone |

The last two were found by reading the fixes, and the ambushes were written afterwards. So was a crash between
sending a fence and syncing it, which only a script can time.

Later, runs with a small `max_requests` found that **an operator's order failed at an overloaded node's first refusal**, with nearly all of its minute
left, although adding nodes is the cure for overload. The map's reads and commits are now sent again until their deadline. Test:
`overload::an_order_is_taken_while_clients_are_refused`.

No check was loosened for any of these. The check itself was wrong three times. It stalled the disk of a node that
was still starting, and failed when the demo refused. It now repeats that order until it takes effect.

And it failed a run in which a `Rollback` was passed to the transaction's node and took effect, its answer was held up on a slow link,
and the commit was then told, truly, `INVALID_ARGUMENT`: already rolled back. The judge had allowed that only if a `Rollback` said `OK`. It now
also allows those words after a `Rollback` in doubt. In return the `Rollback` must come first, and the commit must never apply, which
was not checked before. A review of the change narrowed it to those words.

For long it took every `UNAVAILABLE` for a write in doubt, also one that said "This call did nothing". So a node that was wrong
about having sent a commit on would have passed. Such a write must now be absent. That also spares Porcupine: it once ran out of time on 50 operations,
among which were 18 tries of one audit that an overloaded node had refused.

It **missed** a bug that [a review](bugs-found-by-review.md) found: over 64 MiB of undecided votes in one group
kept a cluster from restarting. Its largest commits are 600 KB.

## Wrong guesses

- That random faults would find the wrong answers. The only one came from the variety of the *clients*. Faults found
  only ways to get stuck, three of them where a change of nodes met a lost disk or a reboot.
- That short runs on each new commit were enough, and the long one a formality. It found two bugs.
- That 1% loss would show only in the tail. At 2,000 writes a second it raised the home commit's *median* from 13
  to 34 ms over the floor. A link is one busy TCP stream, so it is nearly always
  waiting for some lost packet, with every group's votes behind it. [Copies](../network/lossy-links.md) have since cured that.

## Details of the design, as of 2027-01-08

**Clients** send open-loop load: lookups, queries with and without an ancestor, reads at a `read_time`, read-modify-writes, write skew, phantoms, blind writes and increments, and commits that
are abandoned, sent again elsewhere, or raced by `Rollback`. Groups are hot, idle or bulky, and their users stay or move.
Most calls go through [gateways](../../docs/gateway.md), and the others straight to nodes, as all do with `--direct`. Some use HTTP/1.1.
Commits without an id are [sent again as Google's libraries would](../../check/client/library.go), and must apply at most once.

**Banks** (`--banks`) have 3 to 25 groups each. Their transactions move money, keep values unique by key and by query, and read all groups at once.
Each group is judged by itself, and then all must have one serial order, also after a restore. The audit writes them all, so none may stay locked.

With `--provisional-reads`, a gateway's read-write transaction is judged only if it commits, with or without mutations, and hostile clients call the nodes.

**Hostile clients** (`--hostile`) have valid credentials. They damage cursors and transaction ids, make a transaction's calls in any order at any nodes and gateways, change
what a transaction has queried, reuse cursors, put incomplete keys, allocate and reserve ids, write on stale versions, and send the most expensive requests that are allowed. Each works in a group of its own, so it knows every right answer.
Two more kinds are not hostile at all. `mirrors` watch a group from node to node, and ask what has changed since a version. `queues` send messages, and delete those that arrive, so a second delivery would show.

**Each round** is a storm, an audit and a judgement. Two storms in three end with a heal. The third hits a minority, and the others are audited while those stay broken.
`quorate groups` runs throughout, and may miss no written group. At the end every group is read again, `quorate verify` runs, and a backup is restored to the end and to the middle of the run. In a *calm spell* (`--calm`), no ordinary request may be refused or go unanswered for seven seconds.
A repair would hide a difference between replicas, so the metrics must show none.
