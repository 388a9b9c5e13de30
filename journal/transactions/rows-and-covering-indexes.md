# A group's rows, and indexes that hold the entity

*A group's rows, and a listing in one scan.*

## The problem

A quarter of all reads list the 20 newest messages of a folder, and every write runs on five
replicas. Earlier trials of RocksDB put a get at 13 µs and a 20-row scan at 36 µs, so what counts is
the number of calls, and a listing must not be a scan and then 20 gets.

## The layout (reasoning; `crates/entity/src/layout.rs`)

- Rows are keyed by **kind, then path**, not by path alone. By path, a scan of messages would step over
  every body beneath them. The price is that a query without a kind merges one scan for each kind.
- A row's value is the encoded `EntityResult`. A reply is built by joining bytes, and filters decode
  only the properties that they name. The price is that every row repeats its project and root.
- One **head** row holds the group's version, its indexes and its last three outcomes. Flagging a message
  in a quiet mailbox takes 3 gets and 4 puts; a lookup takes 1 get; a listing 1 get and 1 scan. The
  tests in `tests/entity/cost.rs` count these.
- A version *is* the update time in microseconds, or one more than the last if the clock is behind.

## Index rows: with a copy of the entity, or without

Both were built: it is one constant, `MOST_COVERED_BYTES` (1000, or 0). Three alternating runs, on a
machine that was loaded well past its cores, so trust the ratios only.

| CPU, µs | with a copy | without |
|---|---|---|
| List 20 of 100 messages (`big_group`, 9 figures) | 14 to 24 | 67 to 108 |
| List 20 of 200,000 | 14 to 23 | 28 to 48 |
| Mean read of the `mail` mix (`replica`) | 38.5, 38.1, 38.0 | 64.1, 63.4, 68.7 |
| Write on one replica, with compaction, all deliveries | 169, 173, 179 | 161, 165, 176 |
| Write amplification | 4.8, 5.1, 5.0 | 4.1, 4.3, 4.5 |

    cargo run --release -p quorate-storage --example big_group -- DIR --messages 200000
    cargo run --release -p quorate-storage --example replica -- DIR --users 5000 --rate 8000 \
        --reads 8000 --seconds 12 --rounds 2 --keep 30 --uniform --deliveries 1

The copy costs about 6 µs on each of five replicas, and saves 27 µs on each of eight reads. It stays.
It also stores each message's 400 bytes twice; the folders' sizes were too noisy to show that. An entity
over 1000 bytes, or with several rows in the index, is not copied.

With a million messages, a listing took 31.6, 26.2 and 21.0 µs, against 20.7, 28.4 and 22.4 with a
hundred (one run, alternating). With no index it took 1.8 s.

## Indexes that nobody declared

Datastore has an index on every property, so its users declare none for simple queries. Keeping those
would add a row to every write for each property of the entity (not built). Instead a query with no index scans its
kind, and if it looks at 128 rows more than four for each result, it names the index that would have
served it. That replica builds it for that group alone, up to eight a group. They are never dropped.
Most mailboxes are too small ever to ask.

**A wrong guess**: that it was enough to build in short steps between writes. A transaction's query is
run again when it is applied, so in a busy group each write held the group's lock for a long scan, and
the builder got one step of 256 rows in between. With 40,000 messages and four such transactions to a
slot, the index took **20.0 s** to arrive, and would take longer as a backlog grew. Now the builder keeps the lock for as long as it
had to wait for it: **0.56 s** (`big_group --messages 400000`, last line).

## Why a half-built index cannot be wrong

Only `matcher.rs` says whether an entity is a result, and where. An index says where to look, and is
used only once it is complete. `tests/entity/differential.rs` runs random queries on three replicas
(no indexes, many, and a set that keeps changing) against a separate naive evaluator.

Eleven bugs were planted, one at a time. The entity tests caught ten. The eleventh, in a backward scan over a
batch's own unwritten changes, got a test of its own. A longer run found one real fault, at seed 41: a
`distinct` projection with an `OR` and an order on a filtered array returned an entity once for each
clause that it matched, which was neither of the two meanings that one could defend. It now gives one
result for each matching value, as other projections do, and the evaluator says the same.
