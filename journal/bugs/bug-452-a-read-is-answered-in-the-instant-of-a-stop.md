# Bug 452: a read is answered in the instant of a stop

**How it showed.** In the simulator's seed 8175882, a replica woke from a pause, answered a read, and stopped the group in the same tick.

**The cause.** A tick polled the groups before it ruled on disputes whose time was up.

**The fix.** It rules first. That seed then sent the read elsewhere. A real worker also gives up a read if its group is stopped before the reply is ready.

An independent review shook this bug's script, and found a second way. A stale group in dispute was polled, to make it catch up, just before its ruling. That too now comes after the ruling.

**The tests** are the scripts `divergence/a_ruling_comes_before_the_answers_of_its_tick` and `divergence/a_ruling_comes_before_a_stale_group_catches_up`.

**The cost.** None.
