# Bug 565: a commit of many long keys takes seconds at every replica

**How it showed.** An independent review measured 2.3 to 4.1 s of processor time at each replica for a commit of 2,048 keys of 5 kB, and 0.5 s with one key more. No budget counted that time.

**The cause.** The keys go into pages of the record of recent changes. Taking each page from the front of the list copied all the rest, so the work grew with the square of their size.

**The fix.** The pages are cut in one pass. They are the same as before.

**The test** is `a_commit_of_many_long_keys_copies_them_only_a_few_times`. Before the fix, its commit allocated 99 times the size of its keys.

**The cost.** None.
