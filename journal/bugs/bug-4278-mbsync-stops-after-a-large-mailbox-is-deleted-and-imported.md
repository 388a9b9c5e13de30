# Bug 4278: mbsync stops after a large mailbox is deleted and imported

**Found by** an independent test of the fixes to the mail server.

**How it showed.** After `delete --recursive` and `import` of 2,148 messages, mbsync could not recover from the new UIDVALIDITY. The server had lost nothing.

**The cause.** The delete overruns the record of deletions, so the highest UID is no longer known.

**The fix.** The folder's ledger has a bound on its UIDs, and lies in another group. So the folder goes on from there, and keeps its UIDVALIDITY.

**The test.** `TestALargeMailboxThatIsPutBackKeepsItsValidity`. `TestAMailboxThatIsPutBackLosesNoMailAndRepeatsNoUID` now gives mbsync no new local folder in any of its eight cases.

**The cost.** See [the design](../transactions/a-mailbox-that-is-put-back.md).
