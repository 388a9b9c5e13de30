# Bug 4584: two narrow cases still repeat a UID

**Found by** an independent review of the fixes to the mail server.

**How it showed.** The race of bug 4270 repeated a UID if the rival's message was expunged meanwhile. And a user who is made again twice gets overlapping UIDs, if the second mailbox got more messages than it lived seconds.

**The cause.** The transaction looked only at the messages that exist. A new inbox's first UID rises by one a second.

**The fix.** The transaction now reads the folder's version, and makes the whole correction if somebody else has written it. **The second case is open,** since 32 bits allow no faster clock. See bug 4582 for a design.

**The test.** `TestAnImportDuringAnAppendRepeatsNoUID`, and `TestKnownIssue4584AUserWhoIsMadeAgainTwiceGetsNoUsedUID`.

**The cost.** One more query in each transaction that gives UIDs.
