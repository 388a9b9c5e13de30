# Bug 4823: a wrong date moves floors without a write

**Found by** an independent review of the cuts, before their release.

**How it showed.** All clocks were a day ahead for 8 s, in which clients only read. Afterwards every new group had a version a day ahead.

**The cause.** Any read let the background close leap to the present date, and a read of several groups closed that date itself.

**The fix.** A second round closes only a version that it has seen. The background close leaps only in a shard that is read, and only once its node has gone by the same date for ten minutes. For a shard's first floor that is 30 s, or the whole life of a younger cluster. A longer wrong date, one at a cluster's creation, and a query without an ancestor that bars an absent region meanwhile, remain a part of bug 923.

**The test.** `reads_under_a_wrong_date_move_no_later_version`.

**The cost.** For ten minutes after a whole cluster has been down for over two, a reply's `read_time` can be as old as that outage.
