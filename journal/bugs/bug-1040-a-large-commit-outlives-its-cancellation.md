# Bug 1040: a large commit outlives its cancellation while it waits for room

**How it showed.** An independent review of [bug 966](bug-966-a-commit-waits-for-a-round-at-each-beat.md) followed a commit through its waits, and then made an acknowledged deletion come undone, which breaks B16.
A commit of 100 kB waited for three seconds behind other large commits. Its client cancelled it meanwhile, on a connection that the node was not reading because its answers were unread.
Five seconds after the cancellation, the entity was deleted in another region. The commit then wrote it again. The fault is older than that fix, since `cd3fcfb` has it too.

**The cause.** A write lives for 4.5 s from the moment up to which its connection has been read. The node worked that moment out, then let a large commit wait for room for up to 3.5 s, and began the 4.5 s after that.
If the connection fell behind during the wait, nothing took that into account. So the write could get its slot eight seconds after its cancellation, where five are promised.

The router did wait for a worker that had been held up. But it gave up after five beats, and took nothing off the write's life for what might still be unread. A further pause at the end of those beats would thus have gone uncounted too.

**The fix.** The router asks for the write's deadline after its last wait (`Router::commit_for_client`). That deadline counts how far both the worker and the connection are behind, however the wait for the beats has ended.
A client's commit therefore no longer waits for the beats a third time.

**The test** is `a_large_commit_that_was_cancelled_while_it_waited_for_room_does_not_undo_a_later_write`. Without the fix, the deletion was undone in eight runs of eight, with four slightly different timings.
No test places a pause at the end of the beats.

**The cost.** A large commit whose connection falls behind while it waits for room has less time left, and may fail where it would have succeeded.
