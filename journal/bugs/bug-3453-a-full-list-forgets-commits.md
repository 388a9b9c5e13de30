# Bug 3453: a full list forgets commits

**Who found it.** An independent test of the gateway.

**How it showed.** Another program filled the file system of a gateway's list. After a crash, a commit of the last second applied twice, and nothing was logged.

**The cause.** A full list dropped its oldest records whatever their age, and a missing record means a new commit.

**The fix.** `Echoes` tells the list from when on a copy may need its records: the last two minutes, and the minute before a recent crash or pause. The list refuses a record rather than drop those, and logs that. This also holds for the limit of 30 minutes, after a long outage. An expected copy that cannot be listed is kept in memory until it can.

**The test** is `a_full_list_refuses_new_commits_until_no_copy_needs_its_oldest_records`. `tests/clients/python/test_copies.py` fills a real file system.

**The cost.** A gateway refuses commits while its list cannot hold two minutes of them. By the size of the records, 256 MiB last for about 50,000 commits a second. Transactions counted too, until [bug 4173](bug-4173-a-busy-gateway-fills-its-ring.md).
