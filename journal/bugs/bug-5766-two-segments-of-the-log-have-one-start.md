# Bug 5766: two segments of the vote log have one start

**Who found it.** The crash test `a_sync_that_fails_at_any_step_acknowledges_nothing_that_it_did_not_save`, in one run of three. The code is that of `b299f29f`, and the race is rare.

**How it showed.** After a failed sync and a power cut, the store counted as damaged: its log lacked a position. A node would have recovered from the other regions, and a single node would have refused to start.

**The cause.** The store renamed an old segment to be the next one, and the sync of the folder failed. So that file was not in the list. The writer, which had not yet heard of the failure, made a longer segment with the same start, and wrote votes to it. The restart found both files, and kept the shorter.

**The fix.** Once an attempt to add a segment has left a file behind, no other is added until the restart.

**The test** is `no_segment_is_added_beside_one_whose_name_may_or_may_not_be_durable`.
