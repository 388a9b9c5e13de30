# Bug 2633: a transaction's query without an ancestor has no `read_time`

**How it showed.** The field was missing from such replies in JSON. A client that does not look for that shows it as 1970.

**The cause and the fix.** Transactions made this reply by themselves. They now share one function with the other queries.

**The test** is that of [bug 2630](bug-2630-a-query-conflicts-beyond-its-limit.md).
