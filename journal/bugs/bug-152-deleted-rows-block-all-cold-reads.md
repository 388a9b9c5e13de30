# Bug 152: deleted rows block all cold reads

2027-01-02

A second independent review found [bug 237](bug-237-deleted-rows-stop-all-cold-reads.md) by another way: it filled an automatic index from large arrays, deleted the entities,
and queried thirty ranges of it. The cause, the fix, the tests and the cost are those of 237.
