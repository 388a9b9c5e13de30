# Bug 10906: an old gateway has Go's snapshot lookups refused

**Found by** an independent test of the rules for repeated commits and deferred keys.

**How it showed.** Through a gateway of `8ca22a63`, an `EVENTUAL` lookup of over 4 MiB was refused when a transaction crossed it.

**The cause.** That gateway does not say whether a note was carried, so a node takes it for a guess.

**The fix.** None. Believing such a note would bring back the wrong answer of bug 9051 at those gateways. The changelog says so.

**The test** of bug 9051 covers the rule.

**The cost.** It lasts until the gateway is upgraded.
