# Bug 3457: a silent link fails large commits

**Who found it.** An independent test of the gateway.

**How it showed.** One TCP connection fell silent, and every commit of over 256 KiB failed for minutes, with five healthy regions.

**The cause.** The link for large requests was never pinged, because a ping waits behind them, and would make a healthy node look sick.

**The fix.** It is pinged whenever it has been given a request, and is closed after 7 s without a byte. That is longer than any write lives. These pings do not count for the node's health.

**The test** is `large_commits_go_on_when_their_link_has_fallen_silent`.

**The cost.** At most one ping for each large request.
