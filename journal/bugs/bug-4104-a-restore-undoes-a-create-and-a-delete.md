# Bug 4104: a restore undoes a create and a delete that are made meanwhile

**Who found it.** An independent test of the operator's commands.

**How it showed.** Between a restore's read and its commit, a user wrote a missing entity and deleted it again. The restore brought it back.

**The cause.** Its guard was base version 0, which holds of any missing entity.

**The fix.** The base version is that of the group when it was read. A group remembers only 2,048 deletions, so the restore makes its own after all else is back.

**The test** is `a_restore_leaves_an_entity_that_is_created_and_deleted_meanwhile`.

**The cost.** A restore waits once more for its commits. If users delete over 2,048 entities meanwhile, it fails, and must be run again.
