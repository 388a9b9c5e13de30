# Bug 4051: another library's cursor gives a stale read

**Who found it.** An independent test of the clients.

**How it showed.** A Python program stored the cursor of an unfinished batch. A current query of Node from it showed an entity that had been deleted since.

**The cause.** Node's client never hands out such cursors, so its request was taken for a continuation, and answered from the old snapshot.

**The fix.** The cursor's note says whether every batch so far has gone to a client that hides its cursors. Only then does the snapshot answer. Otherwise the batch is current and fits the earlier ones, or is aborted.
Our first fix took such a request for a new query. But the cursors of an older node have no such note, so during an upgrade that rule is either stale or mixes two states.

**The test** is `another_librarys_cursor_gives_a_current_answer_in_every_batch`.

**The cost.** During an upgrade, a long query of a busy group can be aborted if its batches go from an old node to a new one.

**What remains,** by reasoning: if Python's query had an end cursor, Node's still stops there.
