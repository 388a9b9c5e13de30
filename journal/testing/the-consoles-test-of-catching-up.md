# The console's test of catching up

*A darkness of under three seconds leaves nothing to catch up on, so the test now kills the dark region's node.*

2027-01-10.

**The problem.** One run of the whole suite waited 90 s in vain for the console to show stale groups in a region that had been dark.

**The cause.** A link is closed after three silent seconds. Before that, the emulator holds its bytes as TCP would, and delivers them at the heal. The test's darkness lasted as long as a browser took to see it, and as 100 commands took to run. These are the stale groups that the status then showed, about once a second:

| Darkness | Stale groups |
|---|---|
| 1.6, 2.2 and 2.8 s | Always 0 |
| 5.7 s | 0, 32, 17, 5, 0 |

So the product was right, and the test had a race. Even after a long darkness it had a single poll in which to see more than the 20 groups that the console ignores.

**The change.** The node is killed before the writes, so that no connection outlasts them, and there are three times as many. The test asserts what it did before. A pause of five seconds would also have passed, but would have been another race.
