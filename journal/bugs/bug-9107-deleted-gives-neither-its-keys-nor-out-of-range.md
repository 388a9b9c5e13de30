# Bug 9107: `__deleted__` gives neither its keys nor `OUT_OF_RANGE`

**It is open,** and no fix has been tried. It has no test yet.

**Found by** an independent test of transactions and the feed.

**What happens.** After 60,000 deletions of keys of 2.3 kB, a query of `__deleted__` gets `INVALID_ARGUMENT` at every try, and takes 300 MiB.

**The cause.** `Listing::rows_of` makes a row for every deletion since the version, whatever the query's limit is, and so passes the limit on work.

**Left to try.** Answer `OUT_OF_RANGE` when the rows would be too much, or bound the record of deletions by its bytes.
