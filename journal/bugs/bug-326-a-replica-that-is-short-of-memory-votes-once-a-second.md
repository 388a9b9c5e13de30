# Bug 326: a replica that is short of memory votes once a second

**How it showed.** With two regions dark, a small group stopped after a momentary break of a link, because the third replica was fetching two large groups.

**What caused it.** A replica that is short of memory voted only on the next slot of a group in which it might have missed votes. Each vote that it declined counted as missed, so it never left that state, and the leader asks again only once a second.

**How it was fixed.** A replica that has voted on the next slot has no gap before the slots in flight. It votes on those as it does in any healthy group.

**Which test shows it.** The script `catch_up/a_replica_that_is_short_of_memory_keeps_up_with_a_small_group`.

**What the fix cost.** Such a group may hold what its leader has in flight, although the host is short of memory. Healthy groups always could.
