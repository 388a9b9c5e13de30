# Bug 5264: the changelog promised that mbsync goes on after the mail server's upgrade

**Found by** an independent test of the mail server.

**How it showed.** Another device had expunged one of three messages, and mbsync stopped. Nothing was lost.

**The cause.** mbsync accepts a new UIDVALIDITY only if it can confirm 20 messages, or 80% of those that it knew.

**The fix.** The changelog now gives that rule, and says when to run mbsync. The server is unchanged, so there is no test.
