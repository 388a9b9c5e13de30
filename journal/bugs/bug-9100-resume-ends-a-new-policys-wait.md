# Bug 9100: `ttl resume` ends a new policy's wait

**Who found it.** Two independent tests, one of transactions and one of the operator's tools, which numbered it 9261. After an outage of two hours, `ttl set` said that a policy would take effect in an hour, and advised `ttl resume`. That command, in any project, made it delete at once.

**The cause.** The wait ended at a moment of expiry's time, and that time leaps at `resume`, and runs at twice the speed after an outage.

**The fix.** Whatever moves the anchor moves every unfinished wait with it, so that only running time is taken off. See [Expiry's time never leads a right clock](../protocol/expirys-time-never-leads-a-right-clock.md), also for the cost.

**The test** is `expiry_never_leads_a_right_clock_and_no_wait_ends_early`. It fails when the mistake is planted again as `WaitsStay`.
