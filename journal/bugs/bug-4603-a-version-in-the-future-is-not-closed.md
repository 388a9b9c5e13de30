# Bug 4603: a version in the future is not closed

**Found by** the work on closed times.

**How it showed.** All clocks were a year ahead for one write. Afterwards a query of its kind showed part of a transaction in other groups.

**The cause.** Floors never fall, so closing that version would put all later writes a year ahead. A version is therefore closed only up to two minutes beyond the confirmed clock, or beyond the lowest floor of the node's shards. A query that rests on a later one makes no cut, nor does an export, which says so. A commit at such a version is not closed in what it has read. An emptied group counts for every project.

**The fix.** **This bug is open.** A lookup is safe, since it reads until two rounds agree, or fails. Refusing the others would stop them until that date.

**The test.** `known_issue_4603_*`, which is expected to fail. It covers the query.

**The cost.** None.
