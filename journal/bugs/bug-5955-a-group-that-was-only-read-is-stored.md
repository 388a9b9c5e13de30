# Bug 5955: a group that was only read is stored

**Found by** [an independent test](../testing/fences-closes-and-the-busiest-group.md). No release has it.

**How it showed.** Of 465 bookings in one calendar, 130 first looked a new root key up in a list of blocked senders, and found nothing. The cluster then had 336 groups, although only the calendar and at most 200 guests had been written.
`quorate restore --group` said that the calendar had shared a transaction with one of them, which it could name only by its hash. Exports, `__kind__` and `__entity_group__` did not show them.

**The cause.** [A Finish](../transactions/the-busiest-group-decides.md) needs an empty intent in each group that was only read. That is an entry in the group's log, and leaves a head with the commit's version. A head is never deleted (bug 46).
Neither the Finish's list of participants nor a Resolve is told apart from those of written groups when partners are sought.

**It is open,** and has no test. No answer is wrong. The head cannot simply go, since it keeps a later write above the commit's version. To lock no unwritten group would lock the busy one again, at five transactions a second.
The wrong partners could be left out where a Finish gives a group no places. A Resolve does not say that its intent was empty.
