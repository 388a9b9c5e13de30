# Bugs found by reading the glue

*What reading found: all of it about sizes.*

The protocol has a simulator, and its entries are a few bytes long. This was a reading of what lies
around it (`node`, the Datastore calls and transactions in `api`, `storage`) by someone who had written
none of it. It looked for lost writes, stale answers, a false `ABORTED`, a shard deleted too early, a
wiped node that votes, deadlocks and unbounded growth. All that it found was about **sizes**.

## 1. Eight large commits and a power cut stopped the cluster for good

A group's undecided votes travel in one message: a promise, or a page of an inventory. The protocol
bounded them in slots, and the transport refused frames over 64 MiB. Neither knew of the other.

Reproduced with real processes: stall three disks, send eight commits of 10 MB to one group, and cut the
power everywhere. Every seat then needs the inventory of all four others. In 60 s the five nodes logged
"a frame is too long" 456 times, each time losing a link that all shards share, and the cluster did
not become ready. A restart would not have helped, since the votes are on disk.

**Fix:** a link takes a frame of any size, and no frame counts for more than a quarter of the backlog
that cuts a peer off. Bounding the leader alone would not do, because a seat that is slow to apply can
hold many more votes than the leader ever has in flight (reasoning, not reproduced).
Test: `frame::tests::a_link_carries_a_message_that_is_larger_than_any_backlog`.

## 2. With that fixed, the group could still stay unwritable

The same test then recovered twice. The first time the group could be written again, and the second time
not in 60 s, while peers went from healthy to unhealthy and back throughout. The explanation is inferred
from those logs: a promise of 80 MB takes seconds in the stream, the pings wait behind it, so the candidate
looks dead and another seat campaigns, which asks for the same promises again.

| Option | |
|---|---|
| Send large promises on the bulk connections | Unsafe: a promise must not overtake a change of the table (`TableFirst`) |
| Promises that name entries, which are then fetched | A new exchange, and a new argument for it |
| **A leader begins no slot while 8 MiB are in flight** | Chosen. It only proposes later, so safety is untouched |

The price is that one group takes about 8 MiB, or one larger commit, for each round trip.
Test: `recovery::the_power_fails_everywhere_while_80_mb_wait_in_one_group`. It failed before fix 1, and
with fix 1 alone. Since fix 3 most of its commits are refused, so it would probably not notice this bound going.

## 3. Large commits collapsed a healthy cluster

Found while measuring that price. Clients sent commits of random bytes in a closed loop to the demo, on
a machine that was busy with other work, so the rates are rough. Each figure is one run, in MB/s
acknowledged, and each table's rows ran one after the other on one cluster.

| One group, from two regions | Fix 1 alone | With fix 2 |
|---|---|---|
| 4 clients, 10 MB each | 4 | 29 |
| then 8 clients | 0 | 27 |
| then 16 clients, 1 MB each | 0 | 64 |

So the bound cost nothing, but more clients still brought the collapse back, and it outlasted them. The likely
cause: the protocol's time-outs run on pongs, which travel in the stream, so they do not see a queue on the
bulk connections, and entries that are only waiting there are sent again. A node admitted 64 MiB of commits.
Now it admits 12 MiB of those that travel in bulk, which is what three connections carry in a round trip,
and refused the rest with a retryable error, until they were [made to wait](../speed/large-requests-give-way.md#a-burst-is-not-a-flood). Small commits are counted apart.

| From five regions | 64 MiB | 12 MiB for all commits | **12 MiB for large ones** |
|---|---|---|---|
| 8 clients, 10 MB each, 8 groups | 17 | 45 | 15 |
| then 100 clients, 1 MB each, 100 groups | 9 | 23 | 10 |
| then the same in one group | **0** | 54 | 29 |
| then only 4 clients | **0** | 38 | 27 |

For these commits the last two columns are the same code, so they show the noise. The zeros are gone,
but the first two rows prove no gain, and commits there still time out. **This is a mitigation.** The cure
is time-outs that know how far the bulk connections have got.

## 4. One lookup could exhaust a node's memory

A lookup's property mask was copied for each of up to 1,000 groups, twice. A request of 713 kB raised a
node's peak memory from 41 MB to 1,620 MB, and requests may be 14 times as large. The groups now share
the mask: 41 MB to 47 MB. A query's filter values were likewise copied into each of up to 30 clauses
(seen by reading), and are now limited to 8 MiB in all.

## 5. One commit could grow twentyfold after it was admitted

Found by a second reader. A key value may leave out its project, which the node then fills in. A commit of
9.6 MB, made of such keys, became an entry of 190 MB: 1.1 GB of memory at each node, and a stall of seconds for
every group. A commit is now measured as it is filled in, and refused beyond 16 MiB.
Test: `a_commit_is_measured_with_its_keys_filled_in`.

## Seen, and left

None of these was reproduced, and none loses data or gives a wrong answer.

- A seat that is slow to apply may hold votes in 1,024 slots of a group, whatever their size. ([Since bounded.](../protocol/a-large-group-that-is-behind.md))
- Only a request's top-level fields are counted before it is decoded. An array of millions of empty
  values takes some fifty times its size in memory until it is refused.
- A read with a transaction id that no node knows puts a cancellation in the group's log, if its token may write.
  Cancellations are swept only by later writes to that group.
- A founder that is restarted after a witness has answered it, but before three have, counts as wiped.
  If that happens to three, the cluster has to be created again from empty folders.
