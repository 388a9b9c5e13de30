# Bug 4940: a snapshot reply names a time that gains a write

**Found by** an independent recorder of clients' requests.

**How it showed.** While a group's leader was dark with a write, a snapshot lookup of that group named a `read_time`. A later lookup at that time showed the write.

**The cause.** A reply's time comes from what its shard has closed, and a snapshot read fences nothing. So it had the gap of [bug 4590](bug-4590-a-closed-time-can-gain-a-write-when-the-majority-changes.md).

**The fix, the tests and the cost** are that bug's. A reply names only a time that is closed in the whole shard, or for which it has fenced its group.
