# A transaction's verdict depends on the log alone

*Why that split the replicas, the record of changes that replaced it, and budgets.*

*2027-01-01. This replaces the design in [validation-by-value](validation-by-value.md).*

## The problem, and how we knew

Every replica decides every transaction, and all must reach the same verdict. To check a query, each
replica used to run it again, with whatever indexes it had. That is correct only if every plan is exact
for every input. An outside audit took the last byte off a cursor. One plan then skipped an entity that
the other included, so one replica committed a transaction that four aborted, and an acknowledged write
existed in one region of five.

The same design had a second fault. Running a query again takes as long as the plan takes, so no replica
could refuse a check for being expensive: the others might have found it cheap. One valid transaction would
have taken about 13 hours to apply, and it stopped all five regions again after every restart.

## The options

1. **Check cursors, and keep the design.** The audit tried it, and it cures that one case. We check cursors
   now too, but the next bug in a plan would split the replicas in the same way.
2. **Run the query again with one fixed plan,** a scan of its kind, under a budget. Nothing is added to a
   write. But the scan of a million entities takes 1.2 s (`big_group`), so a large calendar could never
   commit a transaction that had run a query while anybody else was writing. We did not build it.
3. **Abort whenever the kind has been written since.** It is the cheapest, and no two bookings could ever
   commit side by side. We did not build it.
4. **Keep a replicated record of which entities have changed,** and try the query on each of those. The
   cost follows the number of changes since the read, and not the size of the group. We built this.

## What was built

The record (`entity/write/recent.rs`) lists the keys of the last 2,048 or more entities that were written
or deleted, for five minutes. It holds no values. The first design of this project rejected a history
because it would need old and new values, and that was a wrong guess: the new value is the entity itself,
and the old one is needed only to know whether the entity *was* a result. The transaction can say that, so
it carries an 8-byte hash of each result's key. A collision can only abort a transaction needlessly.

A changed entity conflicts with a query if it is among those results, or if the matcher finds it now. The
matcher is what defines a query's meaning, and uses no plan. Keys are still checked by their versions.

The newest changes live in the group's head, so a quiet mailbox writes no extra row. Older ones go to
numbered rows in two generations. Trimming deletes a whole generation by number, and reads nothing.

## What it costs

`cargo run --release -p quorate-storage --example big_group DIR`, one run each on a busy machine, in µs of one thread's CPU:

| | Running the query again (`ccf67b4`) | The record | The record and its window |
|---|---|---|---|
| Flagging a message, in a mailbox of 100 and of a million | 27, 24 | 23, 17 | 25, 22 |
| A booking that is alone in its slot | 26 | 18 | 25 |
| A booking, 16 to a slot | 22 | 48 | 26 |
| A booking, 256 to a slot | 18 | **465** | 29 |
| A busy group of 100,000 with no index: time until checks are fast | 2.8 s | at once | at once |

Transactions that run no query pay nothing for the check.

**A wrong guess.** We first accepted the 465 µs, because the brief's hot calendar has only 80 bookings a second.
But `bench hot` also runs 5,000, and there the store did not slow down: it collapsed, and refused about 240,000 calls
where `ccf67b4` refused none. The cost feeds on itself. A slow apply makes every waiting query older, and an older
query has more changes to be tried on. We had read a microbenchmark where we should have run the benchmark.

**The window** (`entity/write/window.rs`) is a cache of the record for the eight hottest groups. For each changed
entity it keeps the least and the greatest value under each property that a query has asked about, so most changes
are ruled out by two comparisons and no entity is loaded. A cache must not decide a verdict, so a range is charged at
its first use in each entry whether or not it had to be worked out. A test runs one replica with a window and one
that loses it before every slot, and compares their outcomes and digests.

The first version of the window still collapsed on a busy machine (11,397 of 39,814 transactions failed), and the
profile showed two causes. Each pair of a query and a change compared the kind's name and the ancestor's path. And a
full entry of 256 ordinary transactions was too much for a quick apply, which was then thrown away with its window and
done again from cold. Kinds are now numbers, and each transaction adds a little to the allowance of a quick apply.
We considered an interval tree over the ranges, but the scan is by now a small part of a transaction's cost.

`quorate bench hot --scenario busy --seconds 10`, three alternating runs on an idle machine of 32 cores:

| 5,000 bookings a second | `ccf67b4` | `4d40a8e` |
|---|---|---|
| Failed | 0, 0, 0 | 0, 0, 0 |
| Median, ms | 178, 178, 178 | 180, 179, 179 |
| 99th percentile, ms | 233, 233, 234 | 235, 283, 234 |
| Cores, all five nodes | 3.7, 3.8, 3.6 | 4.5, 4.3, 4.3 |

That is 16% more CPU in this one scenario, which is the price of a verdict that cannot differ.

## Budgets

A request's size says nothing about its cost, so `entity/write/budget.rs` counts what each transaction does,
in terms that are the same at every replica: bytes of entities that it looks at (512 MiB), bytes that its
masks and transforms rewrite (64 MiB), and the matcher's work on changed entities (about a second).

A budget for each transaction was not enough. An entry holds up to 256 of them, and is applied atomically,
so 256 small commits could still hold 16 GB. We considered three remedies.

- *Apply part of an entry.* Then a group's state is no longer named by a slot, and reads, transfers and
  digests would all have to know.
- *Refuse the later transactions of a full entry.* It is deterministic, but a hundred honest increments
  of one large entity would fail for no reason that their client could see.
- *Postpone them.* They get no outcome, and nothing records them. The queue already proposes again whatever
  an applied slot has left unanswered, and the ledger already makes a second copy harmless. So this needed
  no new message and no code in the node. We chose it.

Index upkeep has a budget of its own, which is local. An entity may have 256 KiB of keys in one index, and an
apply that would spend more than its share on indexes drops the index, which is then built again in the
background. The audit's commit of 1 MB took each node from 46 to 390 MiB. It now takes it from 45 to at most 58.

## Keeping a slow group apart

A long apply used to hold a lock that thousands of groups share, and one of four threads, and after 700 ms
the node took its own disk for hung and fell silent. An apply now begins as a *quick* one, which gives up
after a few milliseconds' worth of work without having changed anything. The protocol then asks for a *long*
one, which takes one entry, holds no shared lock while it decides, and runs on separate threads on which
projects take turns. Long applies do not count towards "the disk hangs".

We first thought of guessing an entry's cost from its size. That cannot work: 234 bytes can delete nine megabytes
of indexed arrays. Trying costs at most the quick allowance, and needs no guess.

A chosen entry must be applied, so the queue of long applies can be bounded only at the door. A node refuses a
project's commits while that project's long applies have a standing queue there.
