# Bug 2590: short cores hide a full link from catching up

**How it showed.** `quorate bench rejoin --users 40000 --writes 600 --links 4 --partitions 2` failed operations in one of fourteen runs on sixteen cores, and in four of seven on four cores that other programs kept busy. No answer was wrong.

**The cause.** While two regions are saturated, the window for fetches put any delay down to the cores, and neither shrank nor paused. Counting the bytes of each kind of message showed that catching up kept 1.0 to 1.6 MB/s of a link of 3.1,
behind a queue that grew to 3 s. The node then called itself cut off, and its region's calls went abroad over that same link.

**The fix.** Only a delay of up to 150 ms is put down to the cores. Commits give way to them at 30 ms.

**The test** is `only_a_long_delay_makes_a_pause_while_the_cores_are_short`. [The runs](../protocol/returning-over-narrow-links.md#on-starved-cores) are with the others on narrow links.
