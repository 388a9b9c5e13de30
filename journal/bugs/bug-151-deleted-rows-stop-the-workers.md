# Bug 151: deleted rows stop the workers

2027-01-02

A second independent review found [bug 236](bug-236-deleted-rows-hold-up-the-workers.md) by another way: it filled an automatic index from large arrays, deleted the entities,
and queried thirty ranges of it. The cause, the fix, the tests and the cost are those of 236.
