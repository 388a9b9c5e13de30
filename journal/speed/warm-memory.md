# Warm memory

*Caches that follow the machine, what that put at risk, and two changes to the allocator whose gain we could not show.*

## The problem

The top of [the store's profile](../storage/what-an-apply-costs.md#how-far-from-the-roofline) was first touches: of a record, of a cache's table, of a free list. And a node had 512 MiB of cache and 131,072 groups on any machine, so `mail` with 480,000 users kept loading groups again.

## The default, and its risks

`cache_mib` is an eighth of the memory, and `cached_groups` follows it. The kernel keeps the rest, since it holds blocks compressed and [workers can read them there](../storage/beyond-memory.md).

We measured [node beside node](../storage/beyond-memory.md#each-by-itself), in four runs of `mail --users 300000 --writes 2500` on 16 cores of a busy machine, with the files in memory. The figures are percent:

| | The whole node's CPU | Resident memory |
|---|---|---|
| 512 MiB and 131,072 groups, in place of 3 GiB and all groups | **+26 ± 6** | −28 ± 4 |
| Without the last freed blocks (below) | +4.2 ± 5.6 | −1 ± 4 |
| With huge pages and later freeing | −0.8 ± 5.6 | +9 ± 4 |

With 512 MiB a node had 980 to 1,030 MiB resident, so we now document twice the cache, and not one and a half times.

| Case | What we found | Now |
|---|---|---|
| A small cgroup | The cache still had at least 512 MiB, under any limit | An eighth, down to 16 MiB, with fewer groups too |
| systemd's `MemoryHigh` | It was ignored | It counts as a limit |
| A pod with a request and no limit, as in our chart | It would take an eighth of its host, and be evicted for it | The chart then sets `cache_mib = 1024` |
| A demo | Its nodes share one eighth. With 3 GiB each, an idle one had 35 MB, against 27 with 512 MiB | Unchanged |
| Many demos or tests at once | Each counts on the whole machine, but a cache takes only what is put in it | Unchanged |
| The documented sum | Our example of 16 GB with `cache_mib = 8192` came to 12 GiB, and 5.5 more against hostile clients | The example has 32 GB. The default fits from 8 GB on |

## The allocator

Each thread takes the small blocks that it has freed last before it asks mimalloc. And from a cache of 1 GiB on, a node asks for huge pages and frees memory later.
With full mailboxes and little memory:

| With | CPU | Resident memory | Bytes read |
|---|---|---|---|
| The last freed blocks, in 270 MiB | +0.6 ± 2.3 | +5 ± 3 | +26 ± 26 |
| Huge pages and later freeing, forced on in 270 MiB | +3.0 ± 2.4 | +18 ± 3 | +52 ± 27 |

So huge pages harm a node that is short of memory, because they take it from the kernel's cache, and the threshold is needed.
Three other runs with a large heap had margins of 16% and more, and show nothing. If a quiet machine finds no gain either, both changes should go. Earlier, [freeing later gained about 3%](results-with-gateways.md).
