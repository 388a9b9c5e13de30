# Bug 6873: a pause and its end skip a new policy's wait

**Who found it.** [An independent test](../testing/expiry-indexes-and-the-feed.md). A policy had 59 minutes left to wait. After `ttl pause` and `ttl resume`, which the restore of a group calls for, it was active and emptied its kind. A pause had overwritten the only record of the wait.

**The fix.** A policy also keeps the time at which its first wait ends, and `resume` starts it no earlier. Only `--now` clears that.

**The test** is in `a_policy_deletes_only_what_is_due_in_its_project_and_a_mistake_deletes_nothing`.
