# Bug 46: deleted groups stay for good

2027-01-02

**This bug is open.** A group whose entities have all been deleted keeps about 300 bytes at every replica, and every recovery copies them.
Since the fix of [bug 567](bug-567-a-missing-entity-has-a-false-conflict.md) it also keeps its record of deletions, which has from 27 bytes to 35 KB. It loses no data, and gives no wrong answer.

No new fix has been tried. [What a deleted group leaves behind](../protocol/what-a-deleted-group-leaves.md) shows why the simple ones lose acknowledged writes, and has a design that we believe to be safe, but which touches every safety rule.

`known_issue_46_a_group_whose_entities_are_all_deleted_leaves_nothing` shows it, and is expected to fail.
