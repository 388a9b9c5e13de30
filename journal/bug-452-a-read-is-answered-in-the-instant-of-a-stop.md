# Bug 452: a read is answered in the instant of a stop

**How it showed.** In the simulator's seed 8175882, a replica woke from a pause, answered a read, and stopped the group in the same tick.

**The cause.** A tick polled the groups before it ruled on disputes whose time was up.

**The fix.** It rules first. That seed then sent the read elsewhere. A real worker also gives up a read if its group is stopped before the reply is ready.

**The test** is the simulator's check that no replica serves a group that it has stopped. It needs both timers to fall in one tick, and has no script of its own.

**The cost.** None.
