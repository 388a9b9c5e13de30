# Bug 5005: a reversed cursor goes forwards in a query for one key

**Found by** an independent test of the clients, at `d8a6ed7f`.

**How it showed.** With `__key__ = X`, the reverse of a query lacked the one result behind the cursor. With a further order, the cursor was refused.

**The cause.** An order that changes nothing is dropped, and the key was then added in ascending order.

**The fix.** The key keeps its direction.

**The test.** `the_reverse_of_a_query_for_one_key_goes_backwards_from_its_cursor`.

**The cost.** An older release's cursor of such a query in descending order is the same bytes as one of the ascending query, and now counts as that.
