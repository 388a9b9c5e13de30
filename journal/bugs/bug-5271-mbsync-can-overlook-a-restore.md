# Bug 5271: mbsync can overlook a restore

**This bug is open.**

**Found by** an independent test of the mail server, as part of [bug 5260](bug-5260-mbsync-misses-mail-after-a-restore-to-before-a-ledger.md). The second way was found by reasoning about that fix.

**How it shows.** The server gives a new UIDVALIDITY, as IMAP asks, but mbsync goes on.

| When | What happens | Why it stays |
|---|---|---|
| The restored time is before the mail server's upgrade | mbsync finds the old mail under its old UIDs, and deletes its copies of the lost mail. It also misses new mail if the lost time had more messages than seconds | The server sees exactly what it saw at the upgrade. Other UIDs would stop every user's mbsync at the upgrade too |
| Its folder was empty, and the lost UIDs were above the [new start](bug-5261-mbsync-fetches-nothing-after-a-second-restore.md) | It misses new mail | Nothing records the lost UIDs. It takes more of them than that rule allows for, two restores of one backup with more UIDs than seconds between them, an older backup after a newer one, or a folder that is made again |

**The test.** `Test_known_issue_5271_a_restore_to_before_the_upgrade_gives_all_mail_other_uids` is expected to fail. The second way has no test.
