# Bug 1012: tiny frames of a body take uncounted memory

**How it showed.** An independent review of [bug 877](bug-877-streams-that-never-become-calls-take-uncounted-memory.md) opened 100 connections that made good calls, and between those sent a body in frames of one byte.
Each connection then kept 1.3 MiB, and counted as a few streams. At that rate 8,192 connections would take 10 GiB. It takes a token that may read.

**The cause.** A busy client's round reads up to 64 KiB, which can be 6,500 frames. The h2 library keeps each until its call runs, later in the round, with over 200 bytes in a table that never shrinks.

**The fix.** Four frames of one round count as a stream in the budget of [bug 876](bug-876-idle-connections-keep-the-memory-of-their-bursts.md) (`room_taken` in `api/server/http2.rs`), so such connections are retired like the others.

**The test.** `the_frames_of_a_round_count_for_the_room_that_they_may_have_taken` tests the count. The case above was run by hand, and the node then levelled off below 800 MiB from 500 to 700 connections.

**The cost.** An honest connection counts as up to a few hundred streams more. That matters only when the budget is full.
