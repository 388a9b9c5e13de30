# Bug 3096: a provisional read can be wrong

**Found by** an independent audit of the documents, at `729cc945`.

**How it showed.** By reading. A provisional read can be stale, or show a write that never commits. A token can ask for such reads without its program knowing.

**The cause.** That is their design. They are off by default, and the transactions that commit are serializable.

**The fix.** They stay, and nothing of ours acts on one. The commands' only transaction, in `Client::commit_once`, reads nothing. The mail server's read-write transactions all go through `transact`, which commits even a refusal before it reports that.
One value escaped the commit's check, which was [bug 4700](bug-4700-a-missing-entity-gets-a-version-that-never-was.md).

**The test.** `lost_answers::` runs the commands through a gateway with provisional reads. The mail server has `TestARefusalIsCheckedByACommit`.

**The cost.** None.
