# Bug 4583: mail that comes back during a repair shows under its old UID

**Found by** an independent review of the fixes to the mail server.

**How it showed.** A message that an import brought back between a repair and the second look was listed under its expunged UID.

**The cause.** The fix of 4277 dropped what the second look found.

**The fix.** A look repairs up to three times. What is left after that stays hidden, and the next look is a full one.

**The test.** `TestMailThatComesBackDuringARepairNeverShowsUnderItsOldUID`.

**The cost.** None, unless an import is running.
