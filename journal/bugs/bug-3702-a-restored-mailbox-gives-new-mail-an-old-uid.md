# Bug 3702: a restored mailbox gives new mail an old UID

**Found by** an independent test of the mail server.

**How it showed.** After `restore --discard-newer`, mbsync never fetched the next message. After an import, the next message overwrote one that had got `250`.

**The cause.** Both commands take the folder's counter back, and keep its UIDVALIDITY.

**The fix.** Before it gives a UID, the server raises the counter above every message that exists, or that the group remembers deleting. If somebody else has written the folder and the group has forgotten deletions, the folder gets a new UIDVALIDITY. See [the design](../transactions/a-mailbox-that-is-put-back.md), also for what remains.

**The test.** `TestAMailboxThatIsPutBackLosesNoMailAndRepeatsNoUID`, in all four documented ways, with and without forgotten deletions.

**The cost.** One more read-only transaction before each `APPEND`, `COPY`, `MOVE` and numbering of arrivals. The design has the times.

**Since then** [a ledger](../transactions/a-mailbox-that-is-put-back.md) has replaced that rule.
