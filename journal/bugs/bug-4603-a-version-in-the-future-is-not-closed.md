# Bug 4603: a version in the future is not closed

**Found by** the work on closed times.

**How it showed.** All clocks were a year ahead for one write. Afterwards a query of its kind showed part of a transaction in other groups.

**The cause.** Floors never fall, so closing that version would put all later writes a year ahead. A version is therefore closed only up to two minutes beyond the confirmed clock, or beyond the lowest floor of the node's shards. A query that rests on a later one makes no cut, nor does an export, which says so. A commit at such a version is not closed in what it has read. An emptied group counts for every project.

**The fix.** From version 14, [the offset](../protocol/an-offset-for-versions.md) puts all later stamps above such a version, which can then be closed. The rest of this entry is about the dates that no offset absorbs. There, such a query is answered as a read-only transaction would be: it is read again and checked, up to four times, or refused. A lookup already did the like.

**What remains.** An export cannot be checked like that, and says so. A commit at such a version is still not closed in what it has only read. Closing it would move whole shards to that date, and refusing it would stop the group's transactions until then.

**The tests** are `a_query_shows_whole_transactions_beside_a_version_in_the_future` and, for the commit, `known_issue_4603_*`. Both use a date beyond any offset. Those of the offset are in `read_time/offsets.rs`.

**The cost.** Such a query takes two more round trips and needs a majority, also as a snapshot read. It is refused while its results keep changing.

**A second look,** on paper only, found nothing small. The commit could raise the version of each group that it has only read, with an entry there. That takes a new rule for applying, spreads the wrong date to every such group, and cannot cover a query without an ancestor, whose groups have no names.
An export could read the groups of the future as they are, and all others at a closed time. But a transaction that spans both sorts has taken all its groups to the future, where the export would show it without the earlier writes that it has read.
