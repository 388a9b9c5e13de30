# Bug 4582: a mailbox that is put back goes unnoticed while versions are ahead

**Found by** an independent review of the fixes to the mail server.

**How it showed.** By reading. While a group's versions are over 10 s ahead of the mail server's clock, and it has had over 2,048 deletions, UIDs can repeat after a restore.

**The cause.** Versions then rise by one with each commit, so a write that puts a state back looks like the server's own. That takes a majority of wrong clocks (bug 923), or a slow clock at the mail server.

**The fix.** No rule compares a version with a time any more. A counter that the record of deletions cannot prove skips to the bound in its ledger. Counting versions in the future as evidence had been tried, and made every look repair for ever (bug 4277).

**The test.** `TestAMailboxThatIsPutBackLosesNoMailAndRepeatsNoUID` no longer waits 11 s before it puts a state back. That write's version is then as close to the state's own as if versions were ahead. No test sets a clock.

**The cost.** See [the design](../transactions/a-mailbox-that-is-put-back.md).
