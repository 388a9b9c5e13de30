# Bug 4053: a watch does not name a lost group

**Who found it.** An independent test of clients and watches, at `729cc945`.

**How it showed.** One bad block lost one of twenty watched groups. The watch was refused for good, and its client could not tell which group to leave out.

**The cause.** A feed named a group only if its replicas differed without a majority. Damage became a mere `Elsewhere`.

**The fix.** A feed names a group whose copy its replica does not serve, for whichever reason. The client hears that only when no replica is left.

**The test.** `bad_blocks::a_group_that_is_damaged_in_every_region_is_refused_and_listed_and_no_other_is`.

**The cost.** None.
