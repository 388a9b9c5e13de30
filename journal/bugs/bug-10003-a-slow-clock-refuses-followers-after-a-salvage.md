# Bug 10003: one slow clock refuses every follower of a salvaged shard

**Who found it.** Two independent tests, of the core and of the operator's tools, which numbered it 10203. A cluster had once been salvaged, and one node's clock was later five minutes slow. That node answered every query of changes with `OUT_OF_RANGE`.

**The cause.** A version that lies in the future may be one that a salvage has lost. The worker judged that by its machine's clock, which the other regions had outvoted. A fast clock would have let such a version pass.

**The fix.** Workers go by the node's corrected clock. No other code in a node compares a version with the machine's clock, except for a restore, which comes before any other clock can be heard.

**The test** is `a_version_that_a_salvage_has_lost_is_out_of_range`, whose node now gets a slow clock.

A test of the clients found the same bug, as 10104.
