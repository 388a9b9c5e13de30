# Bug 3707: SELECT gives a UIDNEXT above mail that it does not show

**Found by** an independent test of the mail server.

**How it showed.** Beside two writers, 12 of 32 answers were like `1 EXISTS, UIDNEXT 3`.

**The cause.** The counter was read in a later transaction than the messages.

**The fix.** `changesSince` reads both in one. A folder that is deleted meanwhile gives `NONEXISTENT`, and no internal error.

**The test.** `TestUIDNextFollowsTheLastMessageThatIsCounted`.

**The cost.** None.
