# Bug 5841: an unfinished blob file stays for ever

**Who found it.** The test of a conversion, which restarts the store while it compacts.

**How it showed.** All values were in the tables, and one blob file of half a megabyte never went. No answer is wrong. But such a file takes up to 64 MB for each crash, and holds values that may since have been deleted.

**The cause.** RocksDB takes a blob file without a footer for one that is still being written, even when it opens the database.

**The fix.** The sweep deletes such files at the end of a pass, once no blob file is live and no flush is under way. A store that is not upgraded keeps them until it is.

**The test** is `a_store_is_packed_from_its_upgrade_on_and_keeps_every_row`.

**The cost.** None.
