# Bug 4604: a lone node refuses some snapshot reads of several groups

**Found by** the review of closed times.

**How it showed.** A node lost its majority just after a write, and refused a snapshot lookup of that group and another.

**The cause.** It cannot tell whether the other group lacks a part of the same transaction. It answers for groups whose versions it has seen closed, which takes up to 15 s, and forgets that at a restart.

**The fix.** **This bug is open.** A group would have to record its last version that it shares with others.

**The test.** `known_issue_4604_*`, which is expected to fail.

**The cost.** None.
