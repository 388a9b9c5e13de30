# Bug 5281: a counter that is given up repeats its ids

**Who found it.** An independent test of the operator's tools.

**How it showed.** One bad block under `serve` took the counter of ids and its ledgers, which are neighbours. Once they were given up, `AllocateIds` repeated 40 of 40 ids.

**The cause.** The empty counter began at one again, and the empty ledgers let its blocks be claimed again.

**The fix.** The state of a counter that is given up has a count, drawn between a quarter and a half of all 2^31 blocks. It is part of that state, so no crash or call comes between. A counter that is given up twice, or after several salvages, relies on chance, as two clusters do (3101).

**The test** is `giving_the_counter_of_ids_up_keeps_everything_and_repeats_no_id`.

**The cost.** At least half of the blocks are left.
