# Bug 3700: a COPY of new mail says OK and copies nothing

**Found by** an independent test of the mail server.

**How it showed.** One connection was told a UID, and another sent `UID COPY`, `UID STORE` and `UID EXPUNGE` for it. Each got OK, and the message was in neither folder.

**The cause.** Commands looked only at the messages that their own connection had been told of. The look after the `COPY` then announced the message to the commands that destroyed it.

**The fix.** A command that names a higher UID first looks, and sends `EXISTS`. So do every `SEARCH`, and a `UID FETCH` with `*`. A command that writes does not look for `1:*`, and a `COPY` to another folder announces nothing afterwards. So deleting `1:*` after copying it spares mail that has arrived in between.

**The test.** `TestAUIDFromAnotherConnectionIsFound`, `TestDeletingWhatWasCopiedSparesNewMail`, and the seeded `TestSessionsInSeveralRegionsAgreeWithAModel`.

**The cost.** One more look for those commands, and one fewer for `COPY`.
