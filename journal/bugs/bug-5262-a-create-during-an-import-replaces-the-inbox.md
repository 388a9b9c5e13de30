# Bug 5262: a CREATE during an import replaces the inbox

**Found by** an independent test of the mail server.

**How it showed.** mbsync ran while a user was deleted and imported, and sent `CREATE INBOX`. That folder got no mail ever after. Deliveries went to "Restored 1", and were shown nowhere once that was deleted.

**The cause.** An import writes the user before the folders, and names whose folder was missing were dropped. A command could also write the entity of a user who had been deleted.

**The fix.** Such a name stays taken until `DELETE` frees it. Only `quorate-mail user` makes a user, always with the name INBOX for `Folder/INBOX`, and nothing removes that name. It also makes an inbox that is missing.

**The test.** `TestNoFolderIsReplacedDuringAnImport` and `TestANameWhoseFolderNeverComesBackCanBeUsedAgain`.

**The cost.** During an import a folder can be listed before it can be opened.
