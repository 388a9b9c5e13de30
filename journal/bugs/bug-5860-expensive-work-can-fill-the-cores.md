# Bug 5860: one project's expensive work can fill the cores

**This bug is open.** It loses no data and gives no wrong answer.

**How it showed.** `quorate-check --seed 94871803 --length 15m --rate 800 --keep-going` failed in its first round, after [the shares had gone](../speed/fair-queues-in-place-of-shares.md). It had 62 failed calls in calm spells, four needless aborts, and ten cases of too little progress.
Its findings name `commit/turn` 49 times, and the queue of `background` twice. The run had four cores where it needs eight, on a machine of 32 whose load average was 60 to 170. Every node logged overload, from the first seconds on. The old code was not run beside it, and the seed was not run again.

So that run cannot tell starvation from this bug, and **it does not show that bug 3064's seeds pass.** An import beside a nearly idle project shows the same effect more mildly: that project's median write rose from 3 ms to 48 to 95.

**The cause, by reasoning.** A fair queue orders the work of one class. One project's background threads compete with the workers as equals, and when the cores are full it is every project's commits that give way.

**What to try.** While commits wait for their window, let each project start only one background job of each class at a time, as large commits already give way then. It was not built, because it could not be measured, and on a busy machine it may bring bug 3064 back.

It has no test.
