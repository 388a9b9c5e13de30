# Bug 9001: a fast boot clock makes entities expire early

**Who found it.** An independent record of clients' requests. One boot clock ran 4% fast, and three wall clocks were later a minute fast. Entities went 4.7 s early after two minutes, and 28 s early after twelve.

**The cause.** The running time follows the fastest boot clock. Expiry left out 0.1% of it, where the assumptions allow 5%, and each new anchor kept the error.

**The fix.** Expiry leaves out 5%, also where it carries a peer's reading forward. Expiry is therefore late by three seconds for each minute in which a region is dark or its clock is slow. See [Expiry's time never leads a right clock](../protocol/expirys-time-never-leads-a-right-clock.md).

`dates.rs` has the same figure for another purpose. There, too high a bound makes a correction pass for a slow clock, and too low a bound does the opposite, so it stays.

**The test** is `expiry_never_leads_a_right_clock_and_no_wait_ends_early`. It fails when the mistake is planted again as `LittleDrift`.
