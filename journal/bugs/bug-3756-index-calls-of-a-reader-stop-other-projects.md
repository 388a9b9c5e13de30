# Bug 3756: a reader's index calls stop other projects

**Who found it.** An independent test of guards, bad input and stress, at `729cc945`.

**How it showed.** With 6,000 declared indexes, 1,000 calls of `ListIndexes` a second at each node made regions seem silent. Bystanders made 50 writes in place of 492.

**The cause.** Each call read the whole map and decoded every project's indexes, on a worker, and no share was charged.

**The fix.** Calls share any read of the map that has begun after them, so each still shows every `CreateIndex` that has returned. A node makes at most 40 such reads a second, and decodes the indexes only when the map's version changes. A project pays for the length of its own list.

**The test.** `global_queries::neighbours::listing_indexes_takes_no_work_for_those_of_other_projects`. In the case that showed it, all 100,000 calls are answered, and the bystanders make 502 writes.

**The cost.** A call that closely follows another at the same node waits for up to 25 ms, or for one further read of the map.
