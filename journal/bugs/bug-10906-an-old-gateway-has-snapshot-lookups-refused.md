# Bug 10906: an old gateway has Go's snapshot lookups refused

**Found by** an independent test of the rules for repeated commits and deferred keys.

**How it showed.** Through a gateway of `8ca22a63`, an `EVENTUAL` lookup of over 4 MiB was refused when a transaction crossed it.

**The cause.** That gateway does not say whether a note was carried, so a node takes it for a guess.

**The fix.** None. Believing such a note would bring back the wrong answer of bug 9051 at those gateways. The changelog says so.

A node cannot tell by itself. That gateway adds the same field whether the keys have carried the note or it has only remembered one for those keys, and it takes the carried one out of the keys.

**The test** is `known_issue_10906_a_crossed_snapshot_lookup_is_answered_through_an_old_gateway`, which is expected to fail. That of bug 9051 covers the rule.

**The cost.** It lasts until the gateway is upgraded.
