# Bug 4054: an idle client holds up a stop

**Who found it.** An independent test of the clients.

**How it showed.** One connected program was paused, with no call in progress. A restart of its gateway then took 13 s, in which all other programs waited.

**The cause.** The port waited for every client to answer its farewell.

**The fix.** It stops once no client has had a call in progress or an answer on its way for a second. Every stop now counts as orderly, and lists just the commits whose answers are unread.

**The test** is `an_application_that_stands_still_without_a_call_does_not_hold_up_a_stop`.

**The cost.** None.
