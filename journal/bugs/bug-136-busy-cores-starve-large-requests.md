# Bug 136: busy cores starve large requests

**How it showed.** Beside two busy processes on its core, a node never answered a count that takes 0.4 s, although small calls were quick.

**The cause.** Expensive reads and the decoding of large commits ran at a low priority, and so got a twentieth of a core. Each attempt missed its deadline, and the next began again from nothing.

**The fix.** That work runs at the usual priority. Admission control already limits how much of it runs at once.

**The test.** `expensive_work_gets_a_fair_share_of_a_busy_core`.

**The cost.** On a node whose cores are full, expensive work now competes with the workers as an equal, so a project that sends much of it can delay others more. `quorate bench neighbour` measures that.
