# Bug 4584: two narrow cases still repeat a UID

**Found by** an independent review of the fixes to the mail server.

**How it showed.** The race of bug 4270 repeated a UID if the rival's message was expunged meanwhile. And a user who is made again twice gets overlapping UIDs, if the second mailbox got more messages than it lived seconds.

**The cause.** The transaction looked only at the messages that exist. A new inbox's first UID rises by one a second.

**The fix.** The counter is corrected after the transaction has read the folder, so a rival or an import aborts it. And the inbox's [ledger](../transactions/a-mailbox-that-is-put-back.md) outlives the user, so a new inbox goes on above every UID of the earlier ones.

**The test.** `TestAnImportDuringAnAppendRepeatsNoUID`, and `TestAUserWhoIsMadeAgainTwiceGetsNoUsedUID`.

**The cost.** See the design.
