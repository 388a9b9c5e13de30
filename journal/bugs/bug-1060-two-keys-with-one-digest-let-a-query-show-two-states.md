# Bug 1060: two keys with one digest let a query show two states

**How it showed.** An independent review of [bug 1017](bug-1017-two-commits-with-one-fingerprint-are-found-in-a-minute.md) searched for two keys that give a query's results the same digest, which took seconds.
If one replaced the other after the query's snapshot was gone, the query went on in the new state, as in [bug 961](bug-961-chosen-collisions-give-wrong-answers.md).

**The cause.** The digest had 64 bits.

**The fix.** It has 128 bits. A query's fingerprint keeps its 64. A collision there only lets a program's own mistake pass, which is to give one query the cursor of another. That cursor then names a place among the results of the query that was sent, as a forged one does.

**The test** is `a_query_does_not_go_on_after_a_key_is_replaced_by_one_that_a_search_has_found`. The case has not been run with real processes.

**The cost.** The cursor of an unfinished batch has about six bytes more, and one from an older version is refused. Other cursors are as they were.
