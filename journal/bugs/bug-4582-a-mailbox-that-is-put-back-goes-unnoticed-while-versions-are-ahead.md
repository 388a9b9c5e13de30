# Bug 4582: a mailbox that is put back goes unnoticed while versions are ahead

**Found by** an independent review of the fixes to the mail server.

**How it showed.** By reading. While a group's versions are over 10 s ahead of the mail server's clock, and it has had over 2,048 deletions, UIDs can repeat after a restore.

**The cause.** Versions then rise by one with each commit, so a write that puts a state back looks like the server's own. That takes a majority of wrong clocks (bug 923), or a slow clock at the mail server.

**The fix.** **This bug is open.** Counting such versions as evidence was tried, and made every look repair for ever (bug 4277). A mark of the highest block of UIDs, as a key in a second group, would need no time, and would mend 4278 and 4584 too. It is not built.

**The test.** `TestKnownIssue4582AStateIsSeenToBePutBackWhileVersionsAreAhead` shows the rule alone.

**The cost.** None.
