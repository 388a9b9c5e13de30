# Bug 4700: a missing entity gets a version that never was

**Found by** an independent record of clients, at `91b13ed6`.

**How it showed.** A transaction with provisional reads committed, although its lookup had given a missing key a version that the group never had.

**The cause.** The lookup had executed proposed entries, and showed the resulting version. The commit checks only that the key is missing.

**The fix.** A lookup that has looked ahead and finds a key missing waits for those entries instead.

**The test.** `a_missing_entity_has_a_version_that_its_group_has_had`.

**The cost.** Such a lookup takes up to a round trip.
