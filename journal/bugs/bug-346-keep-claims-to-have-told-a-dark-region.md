# Bug 346: `keep` claims to have told a dark region

**How it showed.** `quorate diverged keep` listed a region that had just gone dark. That region never heard of the order, and went on serving its wrong copy.

**The cause.** The list had every peer for which a message had been queued.

**The fix.** Each peer confirms the order once its stop is durable, and the command lists only those that have.

**The tests** are the script `divergence/an_order_is_confirmed_only_once_it_is_durable`, and `keep_claims_neither_a_dark_region_nor_a_group_that_does_not_exist`.

**The cost.** The command takes two syncs and a round trip, or three seconds while a region is away.
