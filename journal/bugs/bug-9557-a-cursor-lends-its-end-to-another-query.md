# Bug 9557: a cursor lends its end to another program's query

**Found by** an independent test of suspected bugs.

**How it showed.** Node's query without an end began at the cursor of a Python query that had one, and stopped there.

**The cause.** For the libraries that hide their cursors, a request without an end was given the cursor's.

**The fix.** Node, Java and ndb send their end with every request, as their code shows. So a request without one is a new query, as for Go, and no cursor lends its end any more. An entity test had one case for a library that hides its cursors and forgets its end, and there is no such library.

**The test** is `a_query_from_another_librarys_cursor_does_not_stop_at_that_querys_end`.

**The cost.** None.
