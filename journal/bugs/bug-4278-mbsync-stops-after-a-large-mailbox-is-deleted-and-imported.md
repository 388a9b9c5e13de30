# Bug 4278: mbsync stops after a large mailbox is deleted and imported

**Found by** an independent test of the fixes to the mail server.

**How it showed.** After `delete --recursive` and `import` of 2,148 messages, mbsync could not recover from the new UIDVALIDITY. The server had lost nothing.

**The cause.** The delete overruns the record of deletions, so the highest UID is no longer known.

**The fix.** **This bug is open,** and no fix has been tried. Give mbsync a new local folder, or use one of the other three ways, which keep the UIDVALIDITY.

**The test.** `TestKnownIssue4278AMailboxThatIsPutBackKeepsItsValidity`.

**The cost.** None.
