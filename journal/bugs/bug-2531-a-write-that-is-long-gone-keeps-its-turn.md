# Bug 2531: a write that is long gone keeps its turn

**How it showed.** In the check's audit, on starved cores, a transaction over six groups was aborted three times in 20 s, because "other transactions have kept one of its groups locked". There were none. No answer was wrong.
One group's log had four copies of each attempt's Lock.

**The cause.** A write that an intent has kept out [gets the next turn](bug-2280-locks-starve-an-ordinary-write.md). If its client had left, a write from 10 s later ended that turn, but a Lock did not.
So however much later a Lock came, it was refused four times. If that used up its 3 s, the next transaction began again, and so on for 32 refusals.
We inferred the waiter from the log, and did not look at the group's head.

**The fix.** A Lock's stamp ends the turn as a write's does. That changes a rule of format 5, which no release has had, so version 12's fixture of the log was made again.
A folder of an earlier build of version 12 may replay such a Lock differently.

**The test** is `a_lock_gives_no_way_to_a_write_that_is_long_gone`, which fails without the fix.
