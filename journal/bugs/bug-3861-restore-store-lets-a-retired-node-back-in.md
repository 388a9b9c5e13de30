# Bug 3861: `restore-store` lets a retired node back in

**How it showed.** An independent test of the operator's tools repeated [bug 3855](bug-3855-restore-store-brings-a-revoked-token-back.md) with a retirement. The retired node then started, and served as a member.

**The cause.** The same: each restored node kept the stale map that its empty store had been given. The map's own group had the right one, but nothing read it.

**The fix.** A node starts with the newest map that any source of its store had, if that can follow its own. A node that has set a store aside also reads the map's group as soon as it can, and deletes nothing before that.

**The test** is `three_restored_stores_keep_a_retirement_that_only_they_knew`.

**The cost.** One read after a damaged store.
