# Bug 452: a read is answered in the instant of a stop

**How it showed.** In the simulator's seed 8175882, a replica woke from a pause, answered a read, and stopped the group in the same tick.

**The cause.** A tick polled the groups before it ruled on disputes whose time was up.

**The fix.** It rules first. That seed then sent the read elsewhere. A real worker also gives up a read if its group is stopped before the reply is ready.

**The test** is the script `divergence/a_ruling_comes_before_the_answers_of_its_tick`.

**The cost.** None.
