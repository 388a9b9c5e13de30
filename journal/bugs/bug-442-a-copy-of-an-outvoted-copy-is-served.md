# Bug 442: a copy of an outvoted copy is served

**How it showed.** In seed 21079131 of the simulator, a node that was moving in installed a wrong state, whose source was then outvoted. The three right copies were damaged.
The new node went on serving the wrong state for good.

**What caused it.** A replica looked at its peers' verdicts only after it had met a digest that differed from its own. With the right copies unreadable, none did.

**How it was fixed.** An outvoted replica asks its peers for their histories every second, and now says in that question that it is outvoted. A peer that shares the
condemned history opens a dispute, and so stops too.

**Which test shows it.** The script `divergence/a_copy_of_an_outvoted_copy_stops_too`.

**What the fix cost.** A few bytes in that question. Such a group is refused everywhere until a right copy returns or an operator chooses one.
