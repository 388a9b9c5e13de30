# Bug 989: a commit's reply changes while it waits

**How it showed.** This was a part of [bug 502](bug-502-a-bit-flips-where-one-node-works-alone.md). The client's node kept a commit's allocated keys while the log decided it, and the results of its first groups until the last had finished.
Neither had a checksum, so a client could be told another id than its entity had.

**The fix** is in `api/datastore/results.rs`. The keys get a checksum when the request is decoded, and each outcome when it arrives. They are checked after the reply has been encoded. If that fails, the error says that
the write has committed. A transaction's commit gets `UNAVAILABLE`, and has its true results when it is sent again. One without an id gets `DEADLINE_EXCEEDED`, as whenever it may have applied.

**The test** is `a_commits_reply_is_not_sent_if_a_part_of_it_has_changed`.

**The cost.** Each allocated key and each outcome is hashed twice more. That has not been measured.
