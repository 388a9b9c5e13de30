# Bug 4270: an import during an APPEND overwrites acknowledged mail

**Found by** an independent test of the fixes to the mail server.

**How it showed.** Two `APPEND`s got OK with one UID, and the first message was gone.

**The cause.** The counter was corrected by a read before the transaction. A rival took that UID, and the import then took the counter back.

**The fix.** The transaction itself also raises the counter above every message that exists. Making the whole correction there was tried first: its query of deletions conflicts with every delivery, and a `SELECT` starved for 90 s.

**The test.** `TestAnImportDuringAnAppendRepeatsNoUID`.

**The cost.** One more query, which finds nothing, in each transaction that gives UIDs.

**Since then** [a ledger](../transactions/a-mailbox-that-is-put-back.md) has replaced that rule.
