# Bug 1701: a leader whose bulk lane is clogged is never fenced

**How it showed.** One of 100,000 seeds of the simulator made no progress: 2004476, at `5cafd443`. No answer was wrong.

**The cause.** A leader has restarted, and its bulk lane carries nothing. So no peer gets its summary, or can say which slots it has proposed in.
A reader that is cut off from it asks for the next slot to be filled. The leader fills it under the same ballot, which fences nothing, so the read never ends.

**The fix.** A replica whose read has doubted the present ballot for 1.5 s campaigns itself, as it does for a group that is stalled. The group was never stalled, since each filled slot counted as progress.
The leader could have raised its own ballot when asked, but then every later read would need that again.

**The test.** The script `late/a_leader_that_no_peer_can_speak_for_is_fenced`. Without the fix its read is `unavailable`.
