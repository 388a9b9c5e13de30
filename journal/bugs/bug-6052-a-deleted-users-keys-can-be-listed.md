# Bug 6052: a deleted user's keys can be listed

**Who found it.** An independent trial as a user, at `b299f29f`.

**How it showed.** After `quorate delete --recursive`, the next owner of the address was shown the keys of 30 of the old owner's 30 contacts.

**The cause.** A group kept the keys of its last 2,048 deletions for good.

**The fix.** [A group can be erased](../transactions/deletions-by-time-and-erasure.md), and a recursive delete of a root does that.

**The test** is `an_erasure_leaves_no_key_in_any_row`.
