# Bug 10903: lookups of different groups that defer the same key show half of a transfer

**Found by** an independent test of the rules for repeated commits and deferred keys.

**How it showed.** Two users each looked up 4 MB of their own and one shared entity. One's requests used up the other's note, whose second request was then unchecked.

**The cause.** The port assumed that the oldest note of a list finds all that a newer one would. That holds only for notes of the same groups.

**The fix.** It counts a list's requests, and keeps all its notes until none is awaited.

**The test** is `lookups_that_must_share_a_list_get_all_their_notes`.

**The cost.** While such lookups overlap, a transaction that crosses one of them can refuse the others too.
