# Checking version 12

*An independent review of gateways, forecasts, the fence for a shard, queries without an ancestor, `read_time` and backups. It found four bugs, and one is open.*

## Runs

All had three cores, most shared them with a second run, and the machine was overloaded until `8f465090`. So the load was light.

    quorate-check --seed SEED --length LENGTH --storm 10s to 25s --rate 400 to 600 FLAGS

Each drew from all faults, unless it says otherwise. *Calm* marks the runs that had calm spells and every hostile client. Most others had `--calm 0` and up to five kinds.

| Commit | Seed | Length | Flags | Faults | Operations | Result |
|---|---|---|---|---|---|---|
| `1b8e6ba6` | 759155918 | 180 s | Calm | 45 | 133,753 | **Failed:** 2 groups had a retryable refusal in a calm spell, on starved cores |
| `1b8e6ba6` | 750983257 | 70 s | | 36 | 56,084 | **Failed:** [bug 1840](../bugs/bug-1840-a-reply-has-a-time-in-the-future.md) |
| `1b8e6ba6` | 352228471 | 100 s | `--direct --secure`, no wrong clocks | 16 | 69,603 | Passed |
| Just before `dd7d3998` | 131337513 | 150 s | `--provisional-reads` | 27 | 71,423 | **Failed:** [bug 1841](../bugs/bug-1841-a-past-time-is-refused-as-future.md) |
| The same | 35192964 | 150 s | `--regions 3` | 53 | 81,073 | **Failed** by a mistake of the new judge, which took another group's version. The two records that were kept pass now |
| The same | 856840475 | 150 s | `--regions 7` | 25 | 78,373 | Passed |
| `dd7d3998` | 148677878 | 45 s | Calm | 4 | 37,921 | **Failed:** 11 groups had a refusal in a calm spell, beside a second cluster. The one shown was for full links |
| `dd7d3998` | 372128674 | 25 s | The second run of `make test-check` | 21 | 8,234 | Passed |
| `dd7d3998` | 584277482 | 45 s | Calm, alone on its cores | 8 | 55,173 | Passed |
| `eb394624` | 744778936 | 150 s | `--provisional-reads --secure` | 28 | 62,354 | **Failed:** [bug 1843](../bugs/bug-1843-java-gives-up-as-the-answer-comes.md) |
| `eb394624` | 711080940 | 150 s | `--regions 3` | 43 | 83,329 | **Failed:** bug 1843 |
| `8f465090` | 979733564 | 170 s | Calm | 30 | 150,005 | Passed |
| `8f465090` | 748171885 | 110 s | `--provisional-reads --secure` | 28 | 60,790 | Passed |
| `8f465090` | 322394663 | 110 s | `--regions 3` | 31 | 60,512 | Passed. Logs had been emptied, so the restore to the middle was refused for a gap |
| `8f465090` | 103915114 | 110 s | Only faults of gateways, reboots, old disks and dark regions | 22 | 49,394 | Passed |
| `8f465090` | 756969143 | 110 s | `--direct` | 19 | 54,505 | Passed |
| `943d88f7` | 416924187 | 110 s | `--provisional-reads --secure --backup=false` | 16 | 42,888 | Passed |
| `943d88f7` | 59259321 | 110 s | `--regions 3 --backup=false` | 32 | 43,166 | **Failed:** bug 1843, after its fix |

The five at `8f465090` leave out the copies of bug 1843. No run lost an acknowledged write or had a stale read. Every run that passed before `943d88f7` was also restored from its backup.

In the last run, Java's commit went to a gateway that was stopping. Its successor started 6.4 s later, the client gave up at 7.1 s, and the copy applied too.
The successor had taken the call for new. The entry on that bug has the cause and the fix.

`quorate-sim seeds` had no failure in 30,000 seeds with five regions and 6,000 each with 1, 3 and 7 at `1b8e6ba6`, from 1799409552000.
Nor had it any in 100,000 with five and 20,000 each with 3 and 7 at `eb394624`, from 1799410740000.

## Planted bugs

The check caught `RecordBeforeSending` and `OnlyOpenTransactionsWrite` in its first round.

A query without an ancestor has two rules, and neither had been seen to matter. **The check missed the lack of the barrier** in 57,816 operations, since such a query seldom came just after a write.
Now some writes are read back that way from any region, and it catches either bug within two rounds. The cluster's test of freshness failed without the barrier, but **passed without the wait for lagging groups**.
It now also cuts the reader from the leader, and then fails.

## What was read

| Suspicion | Verdict |
|---|---|
| A void vote is the last of a chosen entry, or an heir reuses a ballot | No hole found. A proposal is its leader's vote, so every replica hears of the slot before it is level. No new script was written |
| A forecast is used after an install, a repair or index upkeep | No hole found. Every step of upkeep changes the head row, which the apply compares, and a seeded test mixes forecasts with copies and indexes |
| A patch or the row cache gives an old row | No hole found. A patch must reproduce the sender's checksum, and only checkpoints write the rows' tables |
| A gateway's wide commit is not charged by the group | True. Each part is admitted as a call of its own, like so many small commits, so the limits page now says that |
| The late-write rule exempts queries without an ancestor | Every other operation is judged as before. Those queries fence no absent leader, as the guarantees say. They now count in calm spells, when nobody is absent |
| The simulator knows fewer clocks of a frozen node | Sound. It now matches known issue 1400 |
| The simulator asks no promises for an heir's ballot | Sound. It goes on asking them for the inherited one, and its other checks would show an heir that led too soon |
| Writes fail after a power cut | [Bug 1842](../bugs/bug-1842-commits-are-refused-after-a-crash-of-all-nodes.md) |

## A doubt

A node with a slow clock and few peers can have a confirmed time that is far behind. If it stamps a commit over 20 s early, an earlier reply's `read_time` no longer gives that reply again.
The manual states that assumption, but the check does not excuse it. No run has met it.

## A race in the test of random damage

`random_damage_never_gives_a_wrong_answer_and_is_always_repaired` failed once in CI, and in 11 of 144 runs on starved cores. Each time it had spoiled a table that a checkpoint had written and not yet read back.
The store then stops on purpose, and the log still has the data. The test now lets a checkpoint that is under way end first. Its seeds and workload are the same, and it still spoils tables that a compaction is writing.
An independent review agreed, and asked for a test of that stop, which is `a_checkpoint_whose_table_does_not_read_back_stops_the_store_and_loses_nothing`.
