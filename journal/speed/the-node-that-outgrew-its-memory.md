# The node that outgrew its memory

*Why an overloaded node was killed at 1,400 MiB.*

Twice, on [real machines](results-up-to-c64d4c4.md#real-machines), a node under overload was killed at its limit of 1,400 MiB. It had taken about 1,050 MiB before the overload, so it had grown by at least 350. No profile was kept.

## Reproducing it

In those runs one region's node fell behind the others. So we gave the node of us-east one core and eight workers, and the other four nodes and the load generator two more cores. The nodes had `cache_mib = 350`, as they had then.
After a preload of 2,000 full mailboxes, only the clients of us-east ran, at 300 reads a second for 10 s, and then at 48,000 with a write for every eight. Each figure is one run, on a busy machine.

```sh
quorate bench mail --dir DIR --partitions 8 --set workers=8 --seed 7 --mailboxes full --users 2000 --evict --memory-mib 1400 --stage preload
# The same, with this in place of the last option:
    --stage first-run --from us-east --writes 200 --warm-up 0 --phases calm:10:1,over:30:150,after:5:1
```

| The overloaded node | Overload | Most calls waiting | Memory before, MiB | Peak | Of the growth, in the store |
|---|---|---|---|---|---|
| `ebd6ebc` | 30 s | 122,839 | 106 | 570, and 467 after 4 s | 70 |
| With the fix of bug 840 | 30 s | 30,474 | 100 | 383 | 55 |
| The same | 180 s | 25,467 | 132 | 549, and 526 after 90 s | 110 |
| The same, with `max_requests = 64` | 30 s | 414 | 143 | 305 | 65 |

## The cause

At `ebd6ebc` the node grew by 361 MiB within four seconds, while its store grew by 21. It was holding 123,000 calls, at 3 kB each, and its memory then rose and fell with their number. An overloaded node holds a call until its deadline,
since [a refusal would only bring the client back](../../docs/limits.md). So it holds its excess of calls for up to ten seconds, and the limit on that was 1 GiB. That alone is enough to have killed those nodes. We cannot prove that nothing else added to it.

## What is left

A read is now held for 4.5 s at most ([611](../bugs/bug-611-a-read-that-waits-for-the-list-of-tokens-outlasts-its-limit.md)), a waiting call is charged what it takes ([541](../bugs/bug-541-waiting-calls-hold-more-than-they-are-charged.md)),
and the allocator keeps less ([840](../bugs/bug-840-threads-keep-large-blocks-that-were-freed.md)). A quarter as many calls waited.

The node still grows by about 300 MiB beside its store. Apart from the waiting calls, it had up to 22,000 open transactions, which their clients had given up, and which last a minute. We have not divided the growth between the two.
Both are in [the table of limits](../../docs/operations.md#sizing), and the node stayed far below its sum. But a node does not know how much memory it may use, so one that has only 350 MiB to spare can still be killed by an overload.
Lowering `max_requests` removes the waiting calls, and not the transactions.
