# Bug 9552: a small lookup is deferred, and shows half of a transfer

**Found by** an independent test of suspected bugs.

**How it showed.** In a slow region, a lookup of 35 kB got 128 of its 500 accounts. Its second request went to another node, and the sum was wrong. Ruby and PHP show deferred entities as missing.

**The cause.** A node deferred keys for lack of time, work or memory, whoever had called.

**The fix.** For a caller that carries no note, only a full reply defers keys. See [the entry on guessed notes](../transactions/a-guessed-note-only-refuses.md).

**The test** is `a_lookup_defers_the_groups_that_it_has_no_time_for_only_if_its_caller_carries_a_note`.

**The cost.** Such a lookup that is unfinished after 2.25 s is read again from its beginning, and counts as one failed call in the metrics. One that finds no memory gets `UNAVAILABLE`.
