# Bug 800: a peer that is loading a group tells a reader of too few proposals

**How it showed.** An independent review of the second fix of [bug 774](bug-774-a-late-write-leaves-a-cache-stale.md) found it by reading, and then wrote a script. A replica heard the leader 12 s late, and asked its peers what had been proposed.
One of them had to load the group, and meanwhile got the leader's old vote. It answered that there was nothing after slot 1. The read missed the write, which had failed nine seconds earlier, and the write then applied.

**The cause.** A group's messages wait while it is loaded, but pongs do not. The question was handled before the votes that had queued behind it, and was answered by the pongs that had come after those.

**The fix.** A group that has been loaded handles such questions last, as it already did its own reads (`Host::on_loaded`).

**The test** is the script `late/a_peer_that_is_loading_tells_of_the_votes_that_wait`. Without the fix it breaks the simulator's check for a missed write. The case has not been run with real processes.

**The cost.** None.
