# Bug 345: two keeps stop a group in all regions

**How it showed.** Two `quorate diverged keep` for different regions crossed, and all five replicas waited for a copy that was itself overruled. The loss of the
chosen disk had the same result. `status` said that the copies were being replaced, and `verify` passed.

**The cause.** Orders had no order, and nothing ended one that could not be carried out.

**The fix** is in `protocol/divergence/orders.rs`.

- Orders are numbered by the chosen node's clock, and above any that it has heard of. A replica ignores an earlier one, and the command that loses says so.
- A replica whose chosen peer has been overruled in its turn follows that order.
- If the chosen copy is lost, the order lapses and the copies are compared anew. Equal ones are served again.
- Only the chosen region's state ends an order, so a state that was already on its way does not.
- `verify` fails while any replica has stopped a group, and `keep` refuses a group that has never been written.

**The tests** are the scripts `divergence/the_later_of_two_orders_wins_everywhere` and `divergence/an_order_lapses_if_the_chosen_copy_is_lost`.

**The cost.** After a lapse, a difference in the rows that no digest shows is served again, as it was before the order, until `verify` finds it. The messages have a new format.
