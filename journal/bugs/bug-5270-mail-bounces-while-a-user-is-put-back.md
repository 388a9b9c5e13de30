# Bug 5270: mail bounces while a user is put back

**Found by** an independent test of the mail server.

**How it showed.** Between `delete --recursive` and `import`, SMTP answered `550`, and open IMAP sessions got `SERVERBUG`.

**The cause.** The server assumed that no user is ever deleted.

**The fix.** The inbox's ledger outlives the user. While it exists, SMTP answers `451`. IMAP answers `UNAVAILABLE`. An inbox of `729cc945` has no ledger until it is opened, as the manual says.

**The test.** `TestMailWaitsForAUserWhoIsBeingPutBack`.

**The cost.** One more read for an unknown recipient. To remove a user for good, an operator also deletes that ledger.
