# Bug 1031: a doubt about a choice never ends

No answer was wrong, and no write was lost.

**How it showed.** An independent review of the fix of [bug 813](bug-813-a-replica-that-has-missed-an-order-loses-its-copy.md) looked at the names that 6,000 shaken scripts with orders left behind.
In three, all five replicas had a name that matches no other. Every later install of that group would have kept a copy aside for nothing, as in [bug 685](bug-685-a-region-that-merely-lags-fills-diverged.md).

**The cause.** Such a name spreads with states and testimony, and only a peer that had the real one could replace it. Nobody has the real one if the chosen replica itself was in doubt, for example because it had an install under way.

**The fix.** A replica that confirms a slot, and hears of no better name, names its copy after the state of that slot (`Choice::settled_by`). That slot must not be before the one in doubt.
The new name is as good as the real one, because copies that agree there agree in all that a choice has confirmed. It spreads as any other does.

**The test** is the script `divergence/a_doubt_about_a_choice_ends_with_the_next_writes`, which fails without the fix. The case has not been run with real processes.

**The cost.** The new name is saved with one sync, for which no answer waits. A replica that is away while it spreads may keep its copy aside once for nothing. A group that is not written keeps its doubt.
