# Bug 9105: the first policy believes a fast majority

**Who found it.** An independent test of transactions. Three clocks were a day fast, and the other regions were dark at the first `ttl set`. Entities went twelve hours early, also after the right clocks were back.

**The cause.** `Expiry::trust` took the slowest clock that it heard for a time that had surely come.

**The fix.** It needs all regions' clocks, and they must agree. `--heard-clocks-suffice` lets an operator vouch for those in reach. See [Expiry's time never leads a right clock](../protocol/expirys-time-never-leads-a-right-clock.md).

**The test** is `expiry_never_leads_a_right_clock_and_no_wait_ends_early`. It fails when the mistake is planted again as `DarkRegionsAreIgnored` or `DateIsTrusted`.
