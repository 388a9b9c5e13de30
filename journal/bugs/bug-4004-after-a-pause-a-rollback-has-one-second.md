# Bug 4004: after a pause, a `Rollback` has one second

**Who found it.** An independent record of clients under faults.

**How it showed.** A node had been paused for 16 s. A `Rollback` that was sent just afterwards got `UNKNOWN` after 1.2 s, although a majority could tell in under 3 s.

**The cause.** A call was charged for the longest that it may have waited, so that Java hears within its 20 s.

**The fix.** Only Java's `Rollback` is. Any other is charged for what it has surely waited.

**The test** is `only_javas_rollback_is_charged_for_a_pause_that_it_may_not_have_waited_through`.

**The cost.** None. Java's `Rollback` still has only a second then.

**That part is open.** The socket says when the request arrived, but a machine that was paused with its network gets an old request as a new one. An answer that comes after Java's 20 s can make it run a committed transaction again (bug 305), which is worse than `UNKNOWN`.
The test is `known_issue_4004_javas_new_rollback_has_its_whole_time_after_a_pause`, which is expected to fail.
