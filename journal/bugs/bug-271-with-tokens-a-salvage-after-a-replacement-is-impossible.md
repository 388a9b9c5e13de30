# Bug 271: with tokens, a salvage after a replacement is impossible

**How it showed.** A node was retired, and two more disks were lost before its heir had arrived. Every attempt at a salvage got `UNAVAILABLE`, although all five regions ran.

**The cause.** With fewer than three nodes in good standing, all five must answer to confirm a list of tokens. The node asked the holders in the map, and that names a retired node until its heir has arrived, which needed the salvage.

**The fix.** The node asks the heir in a retired holder's place, as a recovering replica does.

**The test.** `an_heir_answers_for_the_tokens_of_a_retired_node_so_that_a_salvage_can_be_ordered`.

**The cost.** None.
