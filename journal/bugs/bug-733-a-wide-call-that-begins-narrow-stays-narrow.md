# Bug 733: a wide call that begins narrow stays narrow, and runs out of time

**How it showed.** An independent review of the fixes for [bug 548](bug-548-the-limits-on-memory-add-up-to-more-than-was-promised.md) and [bug 611](bug-611-a-read-that-waits-for-the-list-of-tokens-outlasts-its-limit.md)
sent 24 lookups of 1,000 groups at once to a healthy node in Europe that held no leases. Its worker had 32 MiB for calls, as each of eight has. Ten lookups were answered within a second, and twelve got `UNAVAILABLE` after 4.6 s.
A commit of many groups could likewise reach its deadline when it was partly done. No write was lost, and no answer was wrong.

**The cause.** A call asked once, at its start, how many groups it may work on at a time. Since bug 548 each of those counts 12 KiB, so ten wide lookups or five wide commits take all the room.
The next call got one group at a time, and kept to that after the others had ended. Since bug 611, a lookup that cannot answer a sixteenth of its groups in 4.5 s fails.

**The fix.** Lookups and commits ask again as they go on. And a lookup that has used half of its time may defer the rest once it has answered 16 groups, which still ends it within the replies that clients follow.
All 24 lookups were then complete within 2.7 s.

**The tests** are `the_widest_lookup_gets_on_with_room_for_one_group_at_a_time` and `a_wide_commit_takes_the_room_that_others_have_left`.

**The cost.** A commit of several groups takes its worker's own lock each time that one of them makes progress.
