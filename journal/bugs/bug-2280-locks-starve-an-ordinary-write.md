# Bug 2280: locks starve an ordinary write

**How it showed.** In one of eight runs of the independent check, a write to one group failed after 7 s with no fault active. Ten transactions a second were spanning its bank's three groups.

**The cause.** Locks had no queue. A Lock that waits beside the leader follows a release within milliseconds, so a write from far away found an intent each time that it was sent again.

| Option | Verdict |
|---|---|
| Send the write more often, or let it cancel the intents that it meets | The next Lock still comes first |
| Let all wait in one line at the leader's node | It is fair to Locks too, but needs a new way to pass commits on |
| **The group's head names the oldest write that was kept out, and Locks are refused until that has passed** | It only delays Locks, so no promise rests on it |

The writer may be gone, and the log has no clock that a repeated Lock advances. So the turn ends after four refusals of one Lock, or 32 in all. It also ends with the write's cancellation, or with any write that is 10 s later.
Until then the group counts as unfinished, and its reads take the slower path.

**The test** is `locks_give_way_to_the_oldest_write_that_was_kept_out_but_not_for_ever`. [Bug 2320](bug-2320-locks-starve-distant-locks-and-deliveries.md) extends the rule to Locks and queues, and has its figures.
