# Bug 6007: a query names a time that is refused

**Found by** an independent test, at `b299f29f`.

**How it showed.** In a new cluster's first seconds, a query without an ancestor in an empty project named a `read_time` of 1970. The same query at that time was refused, although the manual says that it gives the same reply.

**The cause.** A replica that knows of no closed time names the version of the reply's last write. A read of a group accepts that version at any age, but a query without an ancestor accepts only times of the last hour. The same happened after any restart, in a project that had been quiet for an hour.

**The fix.** Such a reply names no time if the only one that it could name is too old to be read. Closing a recent time instead would cost a round trip, and a snapshot read must work without a majority.

**The test** is `a_query_names_no_time_that_is_too_old_to_be_read`. Its first form queried a new cluster, and passed without the fix, probably because the first close had ended by then. It now queries a node that has started alone.

**The cost.** None.
