# Bug 9107: `__deleted__` gives neither its keys nor `OUT_OF_RANGE`

**Found by** an independent test of transactions and the feed.

**How it showed.** After 60,000 deletions of keys of 2.3 kB, a query of `__deleted__` got `INVALID_ARGUMENT` at every try, and took 300 MiB.

**The cause.** `Listing::rows_of` made a whole row for every deletion since the version, each with the root's key, and kept them all. It charged 16 units of work for each byte in order to bound that memory, and so passed the limit on work.

**The fix.** `HistoryRows` keeps only each deletion's path and version, and makes a row while it is read. The largest record that a group can have now takes less than the limit on work. `OUT_OF_RANGE` would have been simpler, but it has a follower read its whole group again although the record is whole.

**The test** is `tens_of_thousands_of_deletions_are_listed_although_their_keys_are_long`.

**The cost.** A row is made again each time that a query meets it. The paths can still take 64 MiB.
