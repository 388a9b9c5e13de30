# Bug 5955: a group that was only read is stored

**Found by** [an independent test](../testing/fences-closes-and-the-busiest-group.md). No release has it.

**How it showed.** Of 465 bookings in one calendar, 130 first looked a new root key up in a list of blocked senders, and found nothing. The cluster then had 336 groups, although only the calendar and at most 200 guests had been written.
`quorate restore --group` said that the calendar had shared a transaction with one of them, which it could name only by its hash. Exports, `__kind__` and `__entity_group__` did not show them.

**The cause.** [A Finish](../transactions/the-busiest-group-decides.md) needs an empty intent in each group that was only read. That is an entry in the group's log, and leaves a head with the commit's version. A head is never deleted (bug 46).
Neither the Finish's list of participants nor a Resolve is told apart from those of written groups when partners are sought.

**A third sign.** The Resolve also raised the version of a group that had been written before. `__entity_group__` showed that, and watches reported it, although nothing had changed. An independent judge rejected both of its runs for that.

**The fix.** The commit's version matters in such a group only because a later write must get a higher one. So the head now keeps it in a field of its own, `read_at`, until the next write, and the group's version and its last shared commit stay.
Without that field a script and the seeds fail (`WritesFollowAnEmptyIntent`). The head's `shared` could have held it, but would then have refused reads of several replies for a transaction that wrote nothing there.
A Finish now names as partners only the groups that it gives places. A Resolve does not say that its intent was empty, so the search for partners remembers the Lock. If that lies before the part of the log that the backup has, the primary is still named.

**What is open.** A group that was never written still gets a head, with the Lock's outcome and `read_at`. It cannot go while a copy of the Lock may arrive, and heads are never deleted (bug 46). To lock no unwritten group would lock the busy one again, at five transactions a second.
`known_issue_5955_a_group_that_was_only_read_is_not_stored` is expected to fail, and `a_group_that_was_only_read_keeps_its_version_and_is_no_partner` tests the rest.
