# Bug 1841: a past time is refused as being in the future

**How it showed.** In the check, a node whose wall clock was a year slow was restarted, paused with its clocks, and cut off. The time that it went by was confirmed, but over five seconds behind.
It refused a `read_time` of three seconds ago with `INVALID_ARGUMENT`, which no client tries again.

**The cause.** A confirmation only proves that a time is not far ahead. And another node's stamps, which a client may read at, can be two minutes ahead.

**The fix.** A `read_time` of up to two minutes ahead gets `UNAVAILABLE`, so a gateway asks another node. `a_read_at_a_replys_time_gives_that_reply_again_in_any_region` tests that.
