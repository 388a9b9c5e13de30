# Bug 1701: a leader whose bulk lane is clogged is never fenced (open)

**How it showed.** One of 100,000 seeds of the simulator made no progress: 2004476, at `5cafd443`. No answer was wrong.

**The cause.** A leader has restarted, and its bulk lane carries nothing. So no peer gets its summary, or can say which slots it has proposed in.
A reader that is cut off from it asks for the next slot to be filled. The leader fills it under the same ballot, which fences nothing, so the read never ends.

**The test.** There is none yet but that seed.
