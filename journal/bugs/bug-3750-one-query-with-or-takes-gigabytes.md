# Bug 3750: one query with an OR takes gigabytes

**Who found it.** An independent test of guards, bad input and stress, at `729cc945`.

**How it showed.** One query without an ancestor, with 30 cases, took a node past 3,000 MiB on 149 kB of data.

**The cause.** Each case had its own index, and the query held them all. The table made room by taking out indexes that were still held, which freed nothing and ended their being counted. Searches that built at the same time were each limited only by themselves.

**The fix.** An index stays in the table while a query holds it, and asks for room at each MiB that it grows. Only idle indexes make room. If there is none, the query scans. A receipt no longer keeps its index alive.

**The test.** `global_queries::neighbours::the_indexes_of_one_query_stay_within_the_limit_for_all`. The case that showed it now peaks at 267 MiB.

**The cost.** A query whose indexes do not fit together builds as many as do, and then reads every group of its namespace. That case takes 2 s.
