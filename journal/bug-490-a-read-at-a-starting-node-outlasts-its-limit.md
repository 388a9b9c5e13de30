# Bug 490: a read at a node that is starting outlasts its limit

**This bug is open.**

**How it showed.** An independent check restarted a node that could reach no majority. A read that was sent at once got its `UNAVAILABLE` after 7.0 s, where
[compatibility.md](../docs/compatibility.md) allows 4.5 s.

**The cause.** A starting node listens first, and then waits up to two seconds for the other regions' clocks and for [their verdicts on it](bug-257-old-machines-of-moved-nodes-form-a-second-majority.md).
A read's time begins only after that.

**What was tried.** Nothing yet. The node could count that wait against the calls that arrived during it, or refuse them as a waiting node does.

**The test.** `known_issue_490_a_read_at_a_node_that_is_starting_ends_in_its_time` is expected to fail.
