# Bug 3851: a single node allocates ids again after `restore-store`

**How it showed.** An independent test of the operator's tools zeroed the two blocks of the log in which `quorate serve` had taken its ids. `restore-store` saved all 20 entities, and the next 20 allocated ids replaced them.

**The cause.** Ids move on only after a salvage. A lone replica gave up its lost writes without recording one.

**The fix.** A lone replica that may lack writes records a salvage at its first start, and later starts keep it. So all that follows a salvage follows here too: ids move on, the map begins an epoch, and a later restore does not mix in the history that was given up.
A salt for the ids alone would have left those two. A restore without losses records nothing.

**The test** is `no_id_comes_twice_after_a_restore_that_has_lost_the_counter_of_ids`.

**The cost.** None in speed or format. Version 12 drops the record if it runs on such a store. The lost blocks may also have held a revocation or a reservation, which nothing can bring back, so the manual says to check.
