# Bug 9502: `top` denies that one group makes a shard hot

**Found by** an independent trial that followed the manual.

**What happened.** `quorate top` said "No single group explains that" of a shard that had one group. With three regions dark, it began with "Nothing stands out."

**The cause.** It looked for a shard's cause only among the groups that make 15% of the whole cluster's load. Silent nodes were listed, but were no finding.

**The fix.** It looks among all groups that any node has reported, and silent nodes are the first finding.

**The tests** are `each_cause_is_named_and_an_even_load_shows_nothing` and `a_dark_region_stands_out`.

**The cost.** None.
