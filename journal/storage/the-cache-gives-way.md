# The cache gives way

*Half of an overloaded node's memory was the allocator's, so the node now watches what it really takes.*

## The problem

Overload had [killed five nodes of 680 MiB](beyond-memory.md), and [smaller limits](limits-follow-the-memory.md) had made no clear difference through gateways. We ran such nodes without a cgroup, on sixteen cores:

    quorate bench mail --secure --mailboxes full --users 5000 --partitions 4 --set cache_mib=112 --writes 4000 --evict --memory-mib 680 --phases a:16:0.5,c:20:3

They took up to 430 MiB while calm, and 592 to 633 within half a minute of overload, still rising.

## Where it was

We had blamed waiting calls and abandoned transactions. But a sampling profile of the heap found only 153 MiB of live Rust objects, caches included, in a node with 516 MiB of anonymous memory.
Calls had about 35, and transactions 15. RocksDB's blocks and memtables cannot have had much over 120.

So we walked mimalloc's pages from outside. A less overloaded node had 301 MiB resident in them, of which 195 were in use. Each thread has a heap of its own, and whichever thread misses the cache allocates the block.
When the load moves from one pool to another, or a pool grows, the evicted blocks leave holes that the new threads cannot use. One pool had 44 MiB of pages for 16 of blocks. No limit counts that.

## The options

| | |
|---|---|
| Count and limit more things | What is counted was less than half |
| One heap for RocksDB's blocks | It would save about 45 MiB of the 106, and leave the rest unbounded |
| Refuse calls while memory is short | Holes can outlast the load, and the node would then refuse for good |
| **Shrink the cache as the process grows** | One rule covers every cause, up to what the cache and its holes take. The kernel can use the room for the same blocks, compressed |

Only the last was built. The cache is whole up to half of the node's memory, and a fifth of that from 70% on. The table of open transactions now follows the memory too.
The same run then peaked at 500 to 532 MiB, and its anonymous memory stayed level. Those are single runs, and other changes lay between them.

**It is no hard bound.** Large calls, a slow peer's backlog and a replica that is far behind have [limits](../../docs/operations.md#sizing) that together exceed so small a node.

## Against `c64d4c4`

`414e845d` through gateways alternated with the old version, called directly, on a quiet machine of 32 cores. Each was preloaded once, and restarted for each of three runs:

    quorate bench mail --dir DIR --partitions 4 --secure --seed 4711 --mailboxes full --users 22000 --set cache_mib=112 --writes 4000 --memory-mib 8000 --stage preload
    # Then in place of the last two options:
        --memory-mib 680 --stage later-run --warm-up 0 --audit-every 50 --phases w:8:0.375,3000:15:0.75,4000:20:1,5000:20:1.25,6000:10:1.5

A node began with 4.0 to 5.0 times its cgroup's memory in tables and bodies. The old version's steps lasted 10, 20, 20 and 10 s.

| | Writes a second | Write p50, ms | Write p99 | Home read p99 | µs an operation | KB on five disks for a write |
|---|---|---|---|---|---|---|
| `c64d4c4` | 1,000 | 169, 169, 170 | 374, 432, 441 | 45, 42, 45 | 1059, 1106, 1160 | 106, 92, 118 |
| | 1,500 | 169, 172, 173 | 439, 443, 450 | 48, 51, 51 | 960, 1032, 1071 | 80, 87, 113 |
| | 2,000 | 179, 181, 182 | 465, 466, 468 | 57, 60, 59 | 919, 936, 939 | 104, 110, 103 |
| | 2,500 | 196, 197, 194 | 492, 493, 492 | 68, 67, 68 | 830, 842, 841 | 103, 109, 96 |
| `414e845d` | 3,000 | 79, 104, 106 | 260, 263, 264 | 37, 42, 44 | 416, 450, 481 | 32, 33, 30 |
| | 4,000 | 88, 97, 115 | 270, 272, 281 | 47, 48, 55 | 325, 372, 420 | 30, 36, 38 |
| | 5,000 | 91, 97, 133 | 273, 276, 354 | 51, 54, 85 | 318, 370, 405 | 35, 38, 39 |
| | 6,000 | 99, 119, 1100 | 282, 300, failed | 58, 70, 3113 | 349, 379, 389 | 47, 48, 34 |

Within the limits of `--saturate` we carried **6,000, 6,000 and 5,000**, and the old version 1,000 in one run. Even at 5,000, our writes were quicker than its own at any load.
In our third run the host kept the cores waiting for 137 s in all, against 2 to 5 in the others, and 1,206 writes failed at 6,000. Nothing else in the table failed, and no answer was wrong.

After each of our runs, the nodes were restarted and offered 16,000 writes and 128,000 reads a second for 20 s. Most writes and up to half of the reads failed. **No node was killed,** and the largest took 515, 522 and 503 MiB.
One write failed each time in the four calm seconds before, probably because it ran into the overload. The runs that followed an overload have a write p50 that is 25 ms higher, which we have not explained.
