# Bug 3701: undeleting a mailbox lets a later expunge destroy kept mail

**Found by** an independent test of the mail server.

**How it showed.** After `restore --keep-newer`, a moved message was in both folders. Expunging one took the other's bytes, and expunging that one ended the connection.

**The cause.** A body counted its messages, and the restore brought a message back without raising the count. The message also came back under its expunged UID, where no mail program looks.

**The fix.** Nothing is counted. The transaction that deletes messages asks which others name their bodies. A message that has come back gets a new UID, and a folder that the user has no name for gets its first one again. [The design](../transactions/a-mailbox-that-is-put-back.md) says how the server notices.

**The test.** `TestAMailboxThatIsPutBackLosesNoMailAndRepeatsNoUID`, with mbsync, and `TestAnOpenSessionIsToldOfAMessageThatComesBack`.

**The cost.** An expunge makes one query for each 30 bodies. A delivery and a copy write one entity fewer. The design has the times.
